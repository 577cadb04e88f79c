//! A rollup's submit loop. Each thousand lines of its input are a batch, whose proof it checks.
//! Nothing here retries: the SDK carries on through the loss of any minority of coordinators.

use coppice_client::market::{Instruction, Registration, Span};
use coppice_client::proof::{Depth, Digest, StandInSettings, State, Transactions, Work};
use coppice_client::protocol::Key;
use coppice_client::{Client, Operator, Signer};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let name = std::env::args().nth(1).expect("usage: submit-loop NAME < TRANSACTIONS").parse()?;
    let urls = std::env::var("COPPICE_RPC_URL").unwrap_or("https://127.0.0.1:7400".into());
    let signer = Signer::new(Client::new(urls.split(','))?, Key::random());
    signer.order(Instruction::Faucet).await?;

    let profile = StandInSettings::new(Work(1_000), Work(500)).profile(Depth::try_from(3)?);
    let (mut state, window) = (State(Digest::ZERO), Span::seconds(600));
    let terms =
        Registration { name, profile, start: state, window, backlog_limit: 1, thrifty: false };
    let mut operator = Operator::register(signer, terms).await?;

    let mut lines = std::io::stdin().lines().peekable();
    while lines.peek().is_some() {
        let sealed: Vec<String> = lines.by_ref().take(1_000).collect::<Result<_, _>>()?;
        let transactions = Transactions::new(sealed)?;
        let batch = operator.submit(&transactions).await?.batch;
        operator.wait_final(batch.sequence).await?;
        state = operator.verified_proof(batch.sequence, state, &transactions).await?.end;
        println!("{batch} is proved, and the state is {state}");
    }
    Ok(())
}
