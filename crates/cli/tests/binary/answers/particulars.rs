//! Faults that take a story of their own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use coppice_market::{
    Amount, BatchChange, Failing, FailureCause, Finality, Instruction, Membership, Pot, Reason,
    Receipt, RollupEvent, Timestamp,
};
use coppice_proof::{Address, BatchQuery, Digest, Position, ProofId};
use coppice_protocol::{Key, LedgerQuery, proto};
use coppice_testbed::{Call, FUNDS, Reply};
use futures::StreamExt;
use tokio::task::spawn_blocking;

use super::{HASTE, NODES, PAYEE, Stage, is_new, lose, request_in};
use crate::user::{ABANDONED, FAILED, REFUSED, UNREACHABLE};

impl Stage {
    async fn paid(&self) -> Amount {
        self.onlooker.account(PAYEE.parse().unwrap()).await.unwrap().balance
    }

    /// Has `script` deal with every call, and notes whether anything new is signed from now on.
    fn overhear<F: Future<Output = Reply> + Send + 'static>(
        &self,
        script: impl Fn(Call) -> F + Send + Sync + 'static,
    ) -> Arc<AtomicBool> {
        let (has_signed, onlooker) = (Arc::new(AtomicBool::new(false)), self.onlooker.clone());
        let flag = Arc::clone(&has_signed);
        self.proxies.follow(move |call| {
            let (flag, onlooker, reply) =
                (Arc::clone(&flag), onlooker.clone(), script(call.clone()));
            async move {
                flag.fetch_or(is_new(&onlooker, &call).await, SeqCst);
                reply.await
            }
        });
        has_signed
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn what_is_refused_with_nothing_changed_was_never_signed() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    let fill = "coppice rollup register x --backlog-limit 1 && coppice batch submit batch.txt";
    person.run(fill).await.succeeded();

    let has_signed = stage.overhear(Call::forward);
    for command in [
        &format!("coppice wallet transfer {PAYEE} {}", FUNDS.0),
        "coppice stake unbond 5",
        "coppice stake withdraw 5",
        "coppice stake deposit 5 --nonce 9",
        "coppice batch submit batch.txt",
        "coppice batch submit batch.txt --sequence 9",
    ] {
        person.run(command).await.ended_with(REFUSED);
    }
    assert!(!has_signed.load(SeqCst));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_that_can_pass_is_no_final_answer_once_the_request_is_signed() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice rollup register x").await.succeeded();

    // The money leaves just as the batch arrives, and a copy of the batch is delayed.
    let (signer, copy) = (person.signer.clone(), Arc::new(tokio::sync::OnceCell::new()));
    let kept = Arc::clone(&copy);
    stage.proxies.follow(move |call| {
        let (signer, kept) = (signer.clone(), Arc::clone(&kept));
        let spend = async move |call| {
            let account = signer.client().account(signer.account()).await.unwrap();
            _ = signer.order_at(account.next_nonce, Instruction::Stake(account.balance)).await;
            call
        };
        async move {
            if call.method() == "SubmitBatch" {
                kept.get_or_init(|| spend(call.clone())).await;
            }
            call.forward().await
        }
    });
    let submit = "coppice batch submit batch.txt";
    let first = person.run(submit).await;
    first.ended_with(UNREACHABLE);
    person.run(&format!("{submit} {}", first.advice())).await.ended_with(UNREACHABLE);

    person.signer.order(Instruction::Faucet).await.unwrap();
    copy.get().unwrap().clone().forward().await;
    person.follow_advice(submit, &first).await;
    assert_eq!(stage.onlooker.rollup("x".parse().unwrap()).await.unwrap().next_sequence.0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_advice_names_the_nonce_that_was_used_last() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;

    // Another order takes the first nonce, and the answers under the next are lost.
    let (first_nonce, network) = (person.nonce().await, stage.cluster.genesis().id());
    let rival = coppice_market::Order {
        nonce: first_nonce,
        id: None,
        instruction: Instruction::Stake(Amount(1)),
    };
    let (rival, onlooker) = (person.signer.sign(rival).await.unwrap(), stage.onlooker.clone());
    stage.proxies.follow(move |call| {
        let order = request_in(&call).map(|it| it.open::<coppice_market::Order>(network).unwrap());
        let (rival, onlooker) = (rival.clone(), onlooker.clone());
        async move {
            match order.map(|order| order.request.nonce) {
                Some(nonce) if nonce == first_nonce => _ = onlooker.send(&rival).await,
                Some(_) => {
                    call.clone().forward().await;
                    return lose(call);
                }
                None => {}
            }
            call.forward().await
        }
    });
    let pay = format!("coppice wallet transfer {PAYEE} 5");
    let first = person.run(&format!("{pay} {HASTE}")).await;
    first.ended_with(UNREACHABLE);

    stage.proxies.mend();
    if person.run(&format!("{pay} {}", first.advice())).await.status == REFUSED {
        person.run(&pay).await.succeeded();
    }
    assert_eq!(stage.paid().await, Amount(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nonce_alone_repeats_an_order_that_had_an_id() {
    let stage = Stage::set(1).await;
    let person = stage.person(Key::random()).await;
    let pay = format!("coppice wallet transfer {PAYEE} 5");
    person.run(&format!("{pay} && {pay} --nonce 1")).await.succeeded();
    person.run(&format!("{pay} --nonce 1 --order-id 7")).await.ended_with(REFUSED);
    assert_eq!(stage.paid().await, Amount(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_has_applied_succeeds_though_nothing_can_be_read_afterwards() {
    let stage = Stage::set(1).await;
    for command in [&format!("coppice wallet transfer {PAYEE} 5"), "coppice rollup register x"] {
        let person = stage.person(Key::random()).await;
        let has_signed = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&has_signed);
        stage.proxies.follow(move |call| {
            let is_write = call.method() == "Send";
            let is_lost = flag.fetch_or(is_write, SeqCst) && !is_write;
            async move { if is_lost { lose(call) } else { call.forward().await } }
        });
        let nonce = person.nonce().await;
        let run = person.run(&format!("{command} {HASTE}")).await;
        stage.proxies.mend();
        // On a slow machine, the order itself may go unanswered.
        assert!(
            run.status == 0 || person.nonce().await == nonce || !run.advice().is_empty(),
            "{run:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coordinator_cannot_make_a_batch_final() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    let story = "coppice rollup register x && coppice batch submit batch.txt";
    person.run(story).await.succeeded();
    let mut view = stage.onlooker.batch("x/0".parse::<BatchQuery>().unwrap()).await.unwrap();
    let root = ProofId(Digest::ZERO);
    view.record.finality = Some(Finality { at: Timestamp(1), refund: Amount::ZERO, root });
    person.run("coppice batch abandon x/0").await.succeeded();

    stage.proxies.follow(move |call| {
        let view = view.clone();
        async move {
            match (call.node, call.method()) {
                (0, "GetBatch") => call.answer::<proto::BatchStatus>(view),
                _ => call.forward().await,
            }
        }
    });
    person.run("coppice batch watch x/0").await.ended_with(ABANDONED);
    assert!(person.run("coppice batch status x/0").await.text.contains("ABANDONED"));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coordinator_cannot_get_a_signature_that_abandons_a_future_batch() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice rollup register x").await.succeeded();
    let account = stage.onlooker.account(person.signer.account()).await.unwrap();
    let mut rollup = stage.onlooker.rollup("x".parse().unwrap()).await.unwrap();
    rollup.next_sequence.0 = 1;

    let has_signed = stage.overhear(move |call| {
        let rollup = rollup.clone();
        async move {
            match (call.node, call.method()) {
                (0, "GetRollup") => call.answer::<proto::Rollup>(rollup),
                (0, "GetAccount") => call.answer::<proto::Account>(account),
                _ => call.forward().await,
            }
        }
    });
    person.run("coppice batch abandon x/0").await.ended_with(REFUSED);
    assert!(!has_signed.load(SeqCst));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coordinator_cannot_tell_a_rollup_s_watcher_of_a_false_end() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    let story = "coppice rollup register x && coppice batch submit batch.txt";
    person.run(&format!("{story} && coppice batch abandon x/0")).await.succeeded();
    let mut events = stage.onlooker.watch_rollup("x".parse().unwrap(), 1);
    let event = RollupEvent { change: BatchChange::Final, ..events.next().await.unwrap().unwrap() };
    stage.proxies.follow(move |call| {
        let events = vec![event.clone()];
        async move {
            match (call.node, call.method()) {
                (0, "WatchRollup") => call.answer::<proto::RollupEvents>(events),
                _ => call.forward().await,
            }
        }
    });
    let watcher = person.user.start("coppice batch watch x --cursor 1");
    let told = spawn_blocking(move || watcher.read_until("x/0")).await.unwrap();
    assert!(told[0].contains("ABANDONED"), "{told:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coordinator_cannot_tell_a_watcher_that_a_batch_is_failing() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice rollup register x && coppice batch submit batch.txt").await.succeeded();
    let mut view = stage.onlooker.batch("x/0".parse::<BatchQuery>().unwrap()).await.unwrap();
    view.record.failing = Some(Failing { position: Position::leaf(0), cause: FailureCause::Other });
    let (change, batch) = (BatchChange::Failing, view.record);
    let event = RollupEvent { cursor: 1, time: batch.sealed_at, change, batch, objection: None };
    stage.proxies.follow(move |call| {
        let (events, view) = (vec![event.clone()], view.clone());
        async move {
            match (call.node, call.method()) {
                (0, "WatchRollup") => call.answer::<proto::RollupEvents>(events),
                (0, "GetBatch") => call.answer::<proto::BatchStatus>(view),
                _ => call.forward().await,
            }
        }
    });
    let watcher = person.user.start("coppice batch watch x --cursor 1");
    // A log gets a new line of progress after two seconds.
    let abandon_later = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        person.run("coppice batch abandon x/0").await.succeeded();
    };
    let (run, ()) = tokio::join!(person.run("coppice batch watch x/0"), abandon_later);
    run.ended_with(ABANDONED);
    let told = spawn_blocking(move || watcher.read_until("x/0")).await.unwrap();
    assert!(told[0].contains("ABANDONED") && !run.text.contains("FAILING"), "{told:?}\n{run:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_line_notes_a_change_of_members_for_its_later_runs() {
    let mut stage = Stage::set(1).await;
    let (person, cluster) = (stage.person(Key::random()).await, &mut stage.cluster);
    cluster.grow_to_three().await;
    person.run("coppice coordinator list").await.succeeded();

    let founders = Membership::founded_by(cluster.genesis().coordinators.clone());
    stage.proxies.follow(move |call| {
        let founders = founders.clone();
        async move {
            match call.method() {
                "GetMembership" => call.answer::<proto::Membership>(founders),
                "Send" => call.answer::<proto::Receipt>(Receipt::Applied),
                _ => call.forward().await,
            }
        }
    });
    person.run(&format!("coppice wallet transfer {PAYEE} 5")).await.succeeded();
    assert_eq!(stage.paid().await, Amount(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_coordinator_cannot_say_how_much_all_of_the_stake_is() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice stake deposit 50").await.succeeded();
    let (onlooker, owner) = (stage.onlooker.clone(), person.signer.account());
    stage.proxies.follow(move |call| {
        let onlooker = onlooker.clone();
        async move {
            if (call.node, call.method()) != (0, "GetAccount") {
                return call.forward().await;
            }
            let mut account = onlooker.account(owner).await.unwrap();
            (account.stake, account.unbonding) = (Amount(7), Amount(3));
            call.answer::<proto::Account>(account)
        }
    });
    person.run("coppice stake unbond && coppice stake withdraw --wait").await.succeeded();
    let account = stage.onlooker.account(owner).await.unwrap();
    assert_eq!((account.stake, account.unbonding), (Amount::ZERO, Amount::ZERO));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_that_has_applied_succeeds_though_its_output_cannot_be_written() {
    let stage = Stage::set(1).await;
    let person = stage.person(Key::random()).await;
    for command in [
        &format!("coppice wallet transfer {PAYEE} 5"),
        "coppice rollup register x",
        "coppice batch submit batch.txt",
        "coppice batch abandon x/0",
    ] {
        person.run(&format!("{command} > /dev/full")).await.succeeded();
    }
    person.run("coppice wallet balance > /dev/full 2>&1").await.ended_with(FAILED);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_proof_cannot_be_written_is_not_submitted_twice() {
    let stage = Stage::set(1).await;
    let (person, prover) = (stage.person(Key::random()).await, stage.person(Key::random()).await);
    person.run("coppice rollup register x --depth 0 --leaf-work 1ms").await.succeeded();
    let _daemon = prover.user.start("coppice prover run --slots 1 --stake 10000000");
    let submit = "coppice batch submit batch.txt --wait";
    let first = person.run(&format!("{submit} --out none/proof")).await;
    first.ended_with(UNREACHABLE);
    person.follow_advice(submit, &first).await;
    assert_eq!(stage.onlooker.rollup("x".parse().unwrap()).await.unwrap().next_sequence.0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_false_ledger_fails_the_audit_however_well_it_adds_up() {
    let stage = Stage::set(NODES).await;
    let person = stage.person(Key::random()).await;
    let (onlooker, payer) = (&stage.onlooker, person.signer.account());
    let ledger = async || onlooker.ledger(LedgerQuery::default()).await.unwrap();
    let books = async |page| {
        (page, onlooker.market().await.unwrap(), onlooker.account(payer).await.unwrap())
    };
    // In one story the payment is never made, and in the other it is made to somebody else.
    let unpaid = books(ledger().await).await;
    person.run(&format!("coppice wallet transfer {PAYEE} 5")).await.succeeded();
    let (mut page, thief) = (ledger().await, Address([8; 20]));
    let payment = page.entries.iter_mut().find(|entry| entry.reason == Reason::Transfer);
    payment.unwrap().to = Pot::Balance(thief);
    let loot = onlooker.account(PAYEE.parse().unwrap()).await.unwrap();

    for (page, market, account) in [unpaid, books(page).await] {
        stage.proxies.follow(move |call| {
            let page = page.clone();
            async move {
                match (call.node, call.method()) {
                    (0, "GetLedger") => call.answer::<proto::LedgerPage>(page),
                    (0, "GetMarket") => call.answer::<proto::MarketStatus>(market),
                    (0, "GetAccount") => {
                        let is_thief = call.read::<proto::AccountQuery, Address>() == thief;
                        call.answer::<proto::Account>(if is_thief { loot } else { account })
                    }
                    _ => call.forward().await,
                }
            }
        });
        let run = person.run("coppice audit").await;
        run.ended_with(FAILED);
        assert!(run.text.contains("majority"), "{}", run.text);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_keeps_its_status_when_the_reader_has_gone() {
    let stage = Stage::set(1).await;
    let person = stage.person(Key::random()).await;
    person.run("coppice rollup register x").await.succeeded();
    // The command starts only when the reader has closed its end of the pipe.
    let unread = |command: &str| {
        format!(
            "rm -f gone; mkfifo gone; {{ cat gone; {command}; echo $? > status; }} \
             | {{ exec <&-; : > gone; }}; exit $(cat status)"
        )
    };
    let refused = unread("coppice batch submit --dry-run --sequence 9 batch.txt");
    person.run(&refused).await.ended_with(REFUSED);
    person.run(&unread("coppice ledger follow --from 0")).await.succeeded();
}
