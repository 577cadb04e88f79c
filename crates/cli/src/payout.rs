//! What a claim or an escape has paid, as both commands show it.

use coppice_ethereum::{PaidOut, Payment};

use crate::failure::{Exit, Failure, Outcome};
use crate::output::Output;

/// Lists the payments, or says `if_none`. It fails if the token has refused any.
pub(crate) fn report(paid: &PaidOut, if_none: &str, output: Output) -> Outcome {
    let line = |Payment { to, amount, refund_of, refusal }: &Payment| {
        let reason = refund_of.map(|number| format!(", as the refund of deposit {number}"));
        match refusal {
            None => format!("Paid {amount} to {to}{}.", reason.unwrap_or_default()),
            Some(refusal) => format!("NOT PAID: {amount} to {to}: {refusal}."),
        }
    };
    let lines = Vec::from_iter(paid.payments.iter().map(line));
    output
        .once_applied()
        .print(paid, if lines.is_empty() { if_none.into() } else { lines.join("\n") });
    match paid.payments.iter().filter(|it| it.refusal.is_some()).count() {
        0 => Ok(()),
        count => {
            let message =
                format!("{count} of {} payments were refused, and stay owed", lines.len());
            Err(Failure::new(Exit::Failed, "not_paid", message))
        }
    }
}
