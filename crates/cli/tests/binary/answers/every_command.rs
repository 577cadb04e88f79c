//! Every command that signs, under every fault. Whoever goes by the exit status and the advice has
//! the request applied exactly once.

use std::collections::BTreeSet;
use std::sync::Arc;

use coppice_market::{Receipt, Refusal};
use coppice_protocol::{Key, proto};
use coppice_testbed::{Call, eventually};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{HASTE, NODES, PAYEE, Person, Run, Stage, is_new, lose, request_in};
use crate::user::{REFUSED, UNREACHABLE};

/// What counts a command's effects.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Order,
    /// An order that leaves nothing for its twin to do.
    SoleOrder,
    /// The same, but the twin succeeds when it finds its work done.
    Registration,
    Batch,
    Abandon,
    Consent,
}

/// What must be done first, the command, and its effect. `$NAME` is a rollup of the person's own.
/// The consents come last, and each is another coordinator's.
const COMMANDS: [(&str, &str, Effect); 16] = [
    ("true", "coppice wallet transfer $PAYEE 5", Effect::Order),
    ("true", "coppice stake deposit 5", Effect::Order),
    ("coppice stake deposit 50", "coppice stake unbond 5", Effect::Order),
    ("coppice stake deposit 50", "coppice stake unbond", Effect::SoleOrder),
    (
        "coppice stake deposit 50 && coppice stake unbond && coppice stake withdraw --wait 1",
        "coppice stake withdraw 5",
        Effect::Order,
    ),
    ("true", "coppice wallet authorize $PAYEE", Effect::Order),
    ("coppice stake deposit 50", "coppice wallet faucet", Effect::SoleOrder),
    ("true", "coppice rollup register $NAME", Effect::Registration),
    ("coppice rollup register $NAME --depth 0", "coppice batch submit batch.txt", Effect::Batch),
    (
        "coppice rollup register $NAME --depth 0 && coppice batch submit batch.txt",
        "coppice batch abandon $NAME/0",
        Effect::Abandon,
    ),
    (
        "coppice stake deposit 50 && coppice stake unbond && coppice stake withdraw --wait 1",
        "coppice stake withdraw",
        Effect::SoleOrder,
    ),
    ("coppice wallet authorize $PAYEE", "coppice wallet authorize --revoke", Effect::Order),
    ("true", "coppice prover init --slots 1", Effect::SoleOrder),
    ("true", "coppice coordinator add $PAYEE,oak.invalid:1,oak.invalid:2", Effect::Consent),
    ("true", "coppice coordinator remove $FIRST", Effect::Consent),
    (
        "true",
        "coppice coordinator replace $FIRST $PAYEE,oak.invalid:1,oak.invalid:2",
        Effect::Consent,
    ),
];

/// It has a table of its own, since it needs a change that is under way, and a coordinator's key.
const CANCEL: (&str, &str, Effect) = ("true", "coppice coordinator cancel", Effect::Consent);

struct Row {
    person: Person,
    rollup: String,
    command: String,
    effect: Effect,
    count_before: u64,
}

impl Row {
    async fn prepare(stage: &Stage, number: usize) -> Row {
        let (preparation, command, effect) = *COMMANDS.get(number).unwrap_or(&CANCEL);
        let key = match effect {
            Effect::Consent => stage.cluster.key((number + NODES - COMMANDS.len()) % NODES).clone(),
            _ => Key::random(),
        };
        let first = stage.cluster.key(0).address().to_string();
        let (person, rollup) = (stage.person(key).await, "x".repeat(number + 1));
        let spell = |line: &str| {
            line.replace("$PAYEE", PAYEE).replace("$NAME", &rollup).replace("$FIRST", &first)
        };
        person.run(&spell(preparation)).await.succeeded();
        let row = Row { person, command: spell(command), rollup, effect, count_before: 0 };
        Row { count_before: row.times_applied().await, ..row }
    }

    async fn times_applied(&self) -> u64 {
        let client = self.person.signer.client();
        let rollup = async || client.rollup(self.rollup.parse().unwrap()).await.unwrap();
        let count = match self.effect {
            Effect::Order | Effect::SoleOrder | Effect::Registration => self.person.nonce().await,
            Effect::Batch => rollup().await.next_sequence.0,
            Effect::Abandon => rollup().await.epoch.0.into(),
            Effect::Consent => {
                let pledges = client.membership().await.unwrap().pledges;
                pledges.iter().filter(|it| it.coordinator == self.person.signer.account()).count()
                    as u64
            }
        };
        count - self.count_before
    }
}

struct Table {
    stage: Stage,
    rows: Vec<Row>,
}

impl Table {
    async fn lay(nodes: usize) -> Table {
        let stage = Stage::set(nodes).await;
        // A sole member's consent is at once an agreement, and leaves no pledge. Only four can lose one.
        let is_laid = |&it: &usize| match COMMANDS[it].1.contains("coordinator remove") {
            true => nodes > NODES,
            false => nodes == NODES || nodes == 1 && COMMANDS[it].2 != Effect::Consent,
        };
        let numbers = (0..COMMANDS.len()).filter(is_laid);
        let rows = join_all(numbers.map(|number| Row::prepare(&stage, number))).await;
        Table { stage, rows }
    }

    async fn lay_for_cancel() -> Table {
        let mut stage = Stage::set(NODES).await;
        let nodes = [0, 1, 2, stage.cluster.recruit()];
        stage.cluster.agree(stage.cluster.propose(&nodes).await).await;
        let rows = vec![Row::prepare(&stage, COMMANDS.len()).await];
        Table { stage, rows }
    }

    async fn each(test: impl AsyncFn(Table)) {
        test(Table::lay(NODES).await).await;
        test(Table::lay(NODES + 1).await).await;
        test(Table::lay_for_cancel().await).await;
    }

    async fn run(&self, flags: &str) -> Vec<Run> {
        let run = async |row: &Row| row.person.run(&format!("{} {flags}", row.command)).await;
        join_all(self.rows.iter().map(run)).await
    }

    async fn follow_advice(&self, runs: &[Run]) {
        self.stage.proxies.mend();
        let rows = self.rows.iter().zip(runs);
        join_all(rows.map(|(row, run)| row.person.follow_advice(&row.command, run))).await;
    }

    async fn each_applied_once(&self) {
        for row in &self.rows {
            assert_eq!(row.times_applied().await, 1, "{}", row.command);
        }
    }

    /// Runs every command while no write gets through, and gives the calls that did not.
    async fn run_in_vain(&self) -> (Vec<Run>, Vec<Call>) {
        let held = Arc::new(Mutex::new(Vec::new()));
        let kept = Arc::clone(&held);
        self.stage.proxies.follow(move |call| {
            let is_write = request_in(&call).inspect(|_| kept.lock().push(call.clone())).is_some();
            async move { if is_write { lose(call) } else { call.forward().await } }
        });
        let runs = self.run(HASTE).await;
        runs.iter().for_each(|run| run.ended_with(UNREACHABLE));
        (runs, held.lock().clone())
    }
}

async fn deliver(calls: Vec<Call>) {
    let mut signers = BTreeSet::new();
    for call in calls.into_iter().filter(|it| signers.insert(request_in(it).unwrap().signer)) {
        call.forward().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_lost_and_a_copy_comes_after_the_repeat() {
    Table::each(async |table| {
        let (runs, copies) = table.run_in_vain().await;
        table.follow_advice(&runs).await;
        table.each_applied_once().await;
        deliver(copies).await;
        table.each_applied_once().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_applies_and_its_answer_is_lost() {
    Table::each(async |table| {
        let (runs, copies) = table.run_in_vain().await;
        deliver(copies).await;
        table.follow_advice(&runs).await;
        table.each_applied_once().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_twin_from_another_process_comes_first() {
    Table::each(async |table| {
        let (signers, is_open) = (Arc::new(Mutex::new(BTreeSet::new())), watch::Sender::new(false));
        let (seen, gate) = (Arc::clone(&signers), is_open.subscribe());
        let onlooker = table.stage.onlooker.clone();
        table.stage.proxies.follow(move |call| {
            let (seen, mut gate, onlooker) = (Arc::clone(&seen), gate.clone(), onlooker.clone());
            async move {
                if is_new(&onlooker, &call).await {
                    seen.lock().insert(request_in(&call).unwrap().signer);
                    _ = gate.wait_for(|is_open| *is_open).await;
                }
                call.forward().await
            }
        });
        let twins = async {
            let all_have_signed = async || (signers.lock().len() == table.rows.len()).then_some(());
            eventually("every command to sign", all_have_signed).await;
            let runs =
                table.run(&format!("--rpc-url {}", table.stage.cluster.urls().join(","))).await;
            is_open.send_replace(true);
            runs
        };
        let (runs, twins) = tokio::join!(table.run(""), twins);
        for ((row, run), twin) in table.rows.iter().zip(runs).zip(twins) {
            twin.succeeded();
            run.ended_with(if row.effect == Effect::SoleOrder { REFUSED } else { 0 });
            let times = if row.effect == Effect::Order { 2 } else { 1 };
            assert_eq!(row.times_applied().await, times, "{}", row.command);
        }
    })
    .await;
}

/// The liar is the only coordinator whose URL the commands are given.
async fn one_coordinator_lies<F>(lie: fn(Call) -> F)
where
    F: Future<Output = coppice_testbed::Reply> + Send + 'static,
{
    Table::each(async |table| {
        table.stage.proxies.follow(move |call| async move {
            let is_for_the_liar = call.node == 0 && request_in(&call).is_some();
            if is_for_the_liar { lie(call).await } else { call.forward().await }
        });
        table.run("").await.iter().for_each(Run::succeeded);
        table.each_applied_once().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_drops_a_request_and_says_that_it_applied() {
    one_coordinator_lies(|call| async { call.answer::<proto::Receipt>(Receipt::Applied) }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_applies_a_request_and_says_that_its_number_was_taken() {
    one_coordinator_lies(|call| async {
        call.clone().forward().await;
        match call.method() {
            "Send" => call.fail(Refusal::NonceConflict { nonce: 0 }),
            _ => call.fail(Refusal::BatchConflict("x/0".parse().unwrap())),
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_turns_down_every_question() {
    Table::each(async |table| {
        table.stage.proxies.follow(|call| async {
            if call.node == 0 { call.fail(Refusal::OwnerOnly) } else { call.forward().await }
        });
        let runs = table.run(&format!("--rpc-url {}", table.stage.proxies.urls().join(","))).await;
        runs.iter().for_each(Run::succeeded);
        table.stage.proxies.mend();
        table.each_applied_once().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_minority_is_in_reach() {
    Table::each(async |table| {
        let in_reach =
            |call: Call| async { if call.node == 0 { call.forward().await } else { lose(call) } };
        table.stage.proxies.follow(in_reach);
        let runs = table.run(HASTE).await;
        runs.iter().for_each(|run| run.ended_with(UNREACHABLE));
        table.follow_advice(&runs).await;
        table.each_applied_once().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_of_one_coordinator_is_its_own_majority() {
    let table = Table::lay(1).await;
    table.run("").await.iter().for_each(Run::succeeded);
    table.each_applied_once().await;
}
