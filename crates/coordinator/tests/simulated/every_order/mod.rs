//! Success means done, and refused means never, for every kind of request and a seeded story.
//!
//! One account has several terminals. A *wish* is one terminal's calls for one thing, until an answer
//! is final. A gateway keeps a copy of all that they sign, and may hold a call up. Meanwhile the world
//! changes, other terminals act, and old copies arrive. A copy of a call that is then given up is a
//! lost answer. Only one thing happens at a time, so each effect is known to be one wish's.
//!
//! `ORDER_SEEDS=100..900` plays other seeds.

mod uploads;
mod world;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::{Client, Error, Signer};
use coppice_market::{
    Amount, Instruction, Order, RefusalCode, Span, TermsChange, Upload, UploadTarget,
};
use coppice_proof::{Settings, Transactions};
use coppice_protocol::{Action, Key, SignedRequest};
use coppice_testbed::{FUNDS, Lie};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use tokio::time::{sleep, timeout};

use self::uploads::{WITNESS, programs};
use self::world::{BATCH_BYTES, World, hot_key, kind_of, neighbour, pick, set};
use crate::daemon::Line;
use crate::stage::{Stage, first_batch, key, member};

const CALLS: usize = 120;
/// In this time a call has signed its request, or whatever it has sent has had its effect.
const MOMENT: Duration = Duration::from_millis(150);

thread_local! {
    static IS_HOLDING: Cell<bool> = const { Cell::new(false) };
    static SEEN: RefCell<Vec<(SignedRequest, Bytes)>> = const { RefCell::new(Vec::new()) };
}

const GATEWAY: Lie = Lie::HoldsUp(|request, data| {
    SEEN.with_borrow_mut(|seen| seen.push((request, data.into())));
    IS_HOLDING.get()
});

#[derive(Clone, Copy, Debug, PartialEq)]
enum Terminal {
    Program,
    OtherProgram,
    HotKey,
    Coordinator,
    /// A new process for each call, which repeats a request as the command line's messages advise.
    CommandLine,
}

#[derive(Debug)]
struct Wish {
    terminal: Terminal,
    action: Action,
    /// The order that its last call left in doubt.
    order: Option<Order>,
    effects: u64,
    is_open: bool,
    is_refused: bool,
}

struct Story {
    seed: u64,
    dice: SmallRng,
    stage: Stage,
    /// One for each [`Terminal`].
    signers: Vec<Signer>,
    /// That of everybody else.
    client: Client,
    wishes: Vec<Wish>,
    copies: Vec<(usize, (SignedRequest, Bytes))>,
    /// The world after each thing that has happened.
    worlds: Vec<World>,
    log: Vec<String>,
    /// The kinds of request, each with the answers that it has had.
    answers: BTreeSet<(String, &'static str)>,
}

async fn ask(
    signer: Signer,
    terminal: Terminal,
    action: Action,
    repeated: Option<Order>,
    data: Transactions,
) -> Result<(), Error> {
    match (action, repeated) {
        (_, Some(order)) => signer.repeat_order(order).await,
        (Action::Order(order), _) => match order.instruction {
            Instruction::SetTerms(TermsChange { rollup, from, terms })
                if terminal != Terminal::Program =>
            {
                signer.set_terms(rollup, from, terms).await
            }
            instruction => signer.order(instruction).await,
        },
        (Action::Submit(it), _) => signer.submit(it.batch, &data, it.sealed_at).await.map(drop),
        (Action::Upload(Upload { target: UploadTarget::Witness(batch), .. }), _) => {
            signer.upload_witnesses(batch, &data, |_| WITNESS, |_| ()).await
        }
        (Action::Upload(Upload { target: UploadTarget::Program(rollup), blob }), _) => {
            let program = programs().into_iter().find(|it| it.blob() == blob).unwrap();
            signer.upload_program(rollup, &program).await
        }
        (Action::Abandon(it), _) => signer.abandon(it).await.map(drop),
        (Action::Amend(it), _) => signer.amend(it.amendment).await,
        (Action::Consent(it), _) => signer.consent(it.proposal).await,
        (other, _) => panic!("no call is known for {other:?}"),
    }
}

impl Story {
    async fn new(seed: u64, has_uploads: bool) -> Story {
        let stage = Stage::new(3, 0, |rules| rules.unbonding_delay = Span::seconds(2)).await;
        let connect = |number: u64, line: Line| {
            let builder = Client::builder((0..3).map(|node| member(node).rpc_url)).trusting_one();
            builder
                .dialer(Arc::new(line))
                .seed(seed + number)
                .order_id_seed(number)
                .build()
                .unwrap()
        };
        let (line, owner) = (|| Line::to(&stage, Duration::ZERO), || stage.operator.clone());
        let keys = [owner(), owner(), hot_key(), key(0), owner()];
        let signer = |(number, key)| Signer::new(connect(number, line().with_liars(GATEWAY)), key);
        let (signers, client) = ((1..).zip(keys).map(signer).collect(), connect(0, line()));
        let (dice, worlds) =
            (SmallRng::seed_from_u64(seed), vec![World::of(&stage, has_uploads).await]);
        let (wishes, copies, log, answers) = Default::default();
        Story { seed, dice, stage, signers, client, wishes, copies, worlds, log, answers }
    }

    fn world(&self) -> World {
        self.worlds.last().unwrap().clone()
    }

    async fn look(&self) -> World {
        World::of(&self.stage, self.world().uploads.is_some()).await
    }

    #[track_caller]
    fn want(&self, holds: bool, wish: usize, complaint: &str) {
        let Story { seed, wishes, log, .. } = self;
        let latest = || log[log.len().saturating_sub(40)..].join("\n");
        assert!(holds, "{}\nseed {seed}: wish {wish} {complaint}: {:?}", latest(), wishes[wish]);
    }

    /// Takes up an open wish again, or makes a new one, at any terminal but the `busy` one.
    fn choose(&mut self, busy: Option<Terminal>) -> Option<usize> {
        use Terminal::*;
        let is_free = |it: &Wish| it.is_open && Some(it.terminal) != busy;
        let open = Vec::from_iter((0..self.wishes.len()).filter(|&it| is_free(&self.wishes[it])));
        if self.dice.random_range(0..8) < open.len() {
            return Some(pick(&mut self.dice, &open));
        }
        let mut terminal =
            pick(&mut self.dice, &[Program, Program, OtherProgram, HotKey, CommandLine]);
        let actions = self.world().one_of_each(&mut self.dice, terminal as u8);
        // A kind's neighbours in the chain are those that undo it.
        let last = self.wishes.last().map(|it| kind_of(&it.action));
        let action = match actions.iter().position(|it| Some(kind_of(it)) == last) {
            _ if self.world().awaited_uploads().count() > 0 && self.dice.random_ratio(1, 3) => {
                self.world().upload(&mut self.dice).into()
            }
            Some(at) if self.dice.random() => {
                pick(&mut self.dice, &actions[at.saturating_sub(1)..actions.len().min(at + 2)])
            }
            _ => pick(&mut self.dice, &actions),
        };
        match action {
            Action::Amend(_) | Action::Consent(_) => terminal = Coordinator,
            Action::Order(_) if terminal == HotKey => terminal = Program,
            _ => {}
        }
        (Some(terminal) != busy).then(|| {
            let is_same = |it: &Wish| it.terminal == terminal && it.action == action;
            open.into_iter().find(|&it| is_same(&self.wishes[it])).unwrap_or_else(|| {
                let (order, effects, is_refused) = Default::default();
                self.wishes.push(Wish {
                    terminal,
                    action,
                    order,
                    effects,
                    is_open: false,
                    is_refused,
                });
                self.wishes.len() - 1
            })
        })
    }

    async fn call(&mut self, wish: usize, is_held_up: bool) {
        let Wish { terminal, ref action, ref order, is_open, .. } = self.wishes[wish];
        let (mut signer, mut repeated) = (self.signers[terminal as usize].clone(), None);
        if terminal == Terminal::CommandLine {
            let process = Signer::new(signer.client().clone(), self.stage.operator.clone());
            (signer, repeated) =
                (if is_open { process.repeating() } else { process }, order.clone());
        }
        self.log.push(format!("wish {wish} at {terminal:?}: {action:?}"));
        let first_world = self.worlds.len() - 1;
        let data = self.world().transactions(terminal as u8);
        let mut call =
            Box::pin(ask(signer.clone(), terminal, action.clone(), repeated.clone(), data));
        let mut answer = None;
        if is_held_up {
            IS_HOLDING.set(true);
            answer = timeout(MOMENT, &mut call).await.ok();
            self.take_stock(wish).await;
            IS_HOLDING.set(false);
            while answer.is_none() && self.dice.random_ratio(2, 3) {
                self.meanwhile(Some(terminal)).await;
            }
        }
        if answer.is_none() && (!is_held_up || self.dice.random()) {
            answer = Some((&mut call).await);
        }
        drop(call);
        self.log.push(format!("wish {wish} gets {answer:?}"));
        self.take_stock(wish).await;
        if let Action::Order(it) = &self.wishes[wish].action {
            self.wishes[wish].order = repeated.clone().or(signer.order_in_doubt(&it.instruction));
        }
        self.judge(wish, answer, first_world, repeated.is_some());
    }

    /// The call has run since `first_world`. If it `names_its_order`, the answer is about that order.
    fn judge(
        &mut self,
        wish: usize,
        answer: Option<Result<(), Error>>,
        first_world: usize,
        names_its_order: bool,
    ) {
        let Wish { ref action, effects, .. } = self.wishes[wish];
        let states = self.worlds[first_world..].iter().map(|it| it.satisfies(action));
        let states = Option::<Vec<_>>::from_iter(states).filter(|_| !names_its_order);
        let verdict = match answer {
            Some(Ok(())) => {
                let is_done = states.map_or(effects > 0, |states| states.contains(&true));
                // A batch may have spent what the faucet paid.
                let is_paid = effects > 0 && kind_of(action) == "Faucet";
                self.want(is_done || is_paid, wish, "succeeded, and was not done");
                "done"
            }
            Some(Err(Error::Api(refusal))) => {
                // A setting that was made, and has been undone since, may be refused.
                let is_undone = states.is_some_and(|states| states.contains(&false));
                self.want(effects == 0 || is_undone, wish, "was refused, and had been done");
                self.want(!refusal.is(RefusalCode::OrderAltered), wish, "was altered");
                "refused"
            }
            _ => "in doubt",
        };
        self.answers.insert((kind_of(action), verdict));
        let wish = &mut self.wishes[wish];
        (wish.is_open, wish.is_refused) = (verdict == "in doubt", verdict == "refused");
    }

    /// Puts all that has been signed or has applied since the last look down to `wish`.
    async fn take_stock(&mut self, wish: usize) {
        sleep(MOMENT).await;
        for copy in SEEN.take() {
            self.close_wishes_undone_by(wish, &copy.0);
            if !self.copies.iter().any(|(_, known)| *known == copy) {
                self.copies.push((wish, copy));
            }
        }
        let world = self.look().await;
        let new = world.effects_since(&self.world());
        self.wishes[wish].effects += new;
        let Wish { ref action, effects, is_refused, .. } = self.wishes[wish];
        self.want(new == 0 || !is_refused, wish, "was refused, and has applied since");
        let may_repeat = world.satisfies(action).is_some();
        self.want(effects <= 1 || may_repeat, wish, "has applied twice");
        self.log.extend((new > 0).then(|| format!("wish {wish} applies")));
        self.worlds.push(world);
    }

    /// Money is no longer in doubt once a later order of its program moves it all back.
    fn close_wishes_undone_by(&mut self, wish: usize, request: &SignedRequest) {
        use Instruction::{Stake, Unbond};
        let terminal = self.wishes[wish].terminal;
        let Ok(later) = request.open::<Order>(request.network).map(|it| it.request) else { return };
        for other in &mut self.wishes {
            if let Some(earlier) = &other.order
                && let (Stake(moved), Unbond(back)) | (Unbond(moved), Stake(back)) =
                    (&earlier.instruction, &later.instruction)
                && (other.terminal == terminal && terminal != Terminal::CommandLine)
            {
                other.is_open &= back < moved || later.nonce <= earlier.nonce;
            }
        }
    }

    async fn deliver_copy(&mut self, at: usize) {
        let (wish, (request, data)) = self.copies[at].clone();
        let writes = &self.stage.nodes[at % 3].writes;
        let chunks = futures::stream::iter([Ok(data.clone())]);
        let answer = match self.wishes[wish].action {
            _ if data.is_empty() => writes.send(request).await,
            Action::Upload(_) => writes.upload_blob(request, chunks).await,
            _ => writes.submit_batch(request, chunks).await,
        };
        self.log.push(format!(
            "a copy of wish {wish} arrives: {:?}",
            answer.map(drop).map_err(|it| it.code)
        ));
        self.take_stock(wish).await;
    }

    async fn meanwhile(&mut self, busy: Option<Terminal>) {
        let count = self.copies.len();
        match self.dice.random_range(0..100) {
            0..20 if count > 0 => self.deliver_copy(count - 1).await,
            20..45 if count > 0 => {
                let at = self.dice.random_range(count.saturating_sub(8)..count);
                self.deliver_copy(at).await;
            }
            45..65 => {
                if let Some(wish) = self.choose(busy) {
                    Box::pin(self.call(wish, false)).await;
                }
            }
            // Every signature expires.
            65 => sleep(Duration::from_secs(75)).await,
            _ => self.let_others_act().await,
        }
    }

    async fn let_others_act(&mut self) {
        let (world, rollup) = (self.world(), first_batch().rollup);
        let signer = |key: Key| Signer::new(self.client.clone(), key);
        let instructions = match self.dice.random_range(0..6) {
            0 => {
                // No value may be set twice in a row.
                let serial = 1 + world.rulebook.amendments.len() as u64;
                let amendment = world.rulebook.propose(vec![
                    set("order_fee", pick(&mut self.dice, &[1_000, 2_000]) - serial),
                    set(
                        "max_batch_bytes",
                        pick(&mut self.dice, &[BATCH_BYTES, 1 << 20, 1 << 20]) - serial,
                    ),
                ]);
                for node in [1, 2] {
                    signer(key(node)).amend(amendment.clone()).await.unwrap();
                }
                self.log.push(format!("the others agree to {amendment:?}"));
                Vec::new()
            }
            1 => vec![Instruction::Transfer { to: world.address, amount: Amount(FUNDS.0 / 2) }],
            _ if world.rollup.operator == world.address => vec![Instruction::AcceptRollup(rollup)],
            2 => vec![Instruction::OfferRollup { rollup, to: None }],
            _ => vec![Instruction::OfferRollup { rollup, to: Some(world.address) }],
        };
        for instruction in instructions {
            _ = signer(neighbour()).order(Instruction::Faucet).await;
            if signer(neighbour()).order(instruction.clone()).await.is_ok() {
                self.log.push(format!("the neighbour orders {instruction:?}"));
            }
        }
        self.worlds.push(self.look().await);
    }

    async fn play(mut self) -> BTreeSet<(String, &'static str)> {
        for _ in 0..CALLS {
            let (wish, is_held_up) = (self.choose(None).unwrap(), self.dice.random_ratio(2, 3));
            self.call(wish, is_held_up).await;
            while self.dice.random() {
                self.meanwhile(None).await;
            }
        }
        self.answers
    }
}

#[test]
fn success_means_done_and_refused_means_never_for_every_kind_of_request() {
    play_seeds(false);
}

#[test]
fn the_same_holds_with_programs_and_witnesses() {
    let kinds = play_seeds(true);
    assert!(kinds.contains("Program") && kinds.contains("Witness"));
}

#[tokio::test(start_paused = true)]
async fn a_copy_of_a_refused_upload_stores_nothing() {
    let story = Box::pin(Story::new(0, true)).await;
    let (signer, rollup, [program, other]) = (&story.signers[0], first_batch().rollup, programs());
    let upload = || Box::pin(signer.upload_program(rollup, &program));
    let is_refused = |it| matches!(it, Err(Error::Api(it)) if it.is(RefusalCode::NotAwaited));
    let name = async |blob| {
        let mut terms = story.world().rollup.next_terms();
        terms.settings = Settings::with_program(blob, terms.settings.own()).unwrap();
        signer.set_terms(rollup, first_batch().sequence, terms).await.unwrap();
        sleep(MOMENT).await;
        SEEN.take();
    };
    assert!(is_refused(upload().await));
    assert!(SEEN.take().is_empty(), "a refused upload has left a copy");

    name(program.blob()).await;
    IS_HOLDING.set(true);
    timeout(MOMENT, upload()).await.unwrap_err();
    IS_HOLDING.set(false);
    let (copy, bytes) = SEEN.take().remove(0);
    name(other.blob()).await;
    assert!(matches!(upload().await, Err(Error::Unsettled(_))));
    sleep(Duration::from_secs(75)).await;
    assert!(is_refused(upload().await));
    name(program.blob()).await;
    let answer = story.stage.nodes[0].writes.upload_blob(copy, futures::stream::iter([Ok(bytes)]));
    assert!(answer.await.is_err(), "the copy has applied");
}

/// Gives the kinds of request that were made.
fn play_seeds(has_uploads: bool) -> BTreeSet<String> {
    let seeds = std::env::var("ORDER_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let play = |seed: u64| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().start_paused(true).build().unwrap();
        runtime.block_on(Box::pin(async {
            Box::pin(Story::new(seed, has_uploads)).await.play().await
        }))
    };
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let answers: BTreeSet<_> = seeds.flat_map_iter(play).collect();
    for (kind, _) in &answers {
        for verdict in ["done", "refused", "in doubt"] {
            assert!(answers.contains(&(kind.clone(), verdict)), "no {kind} was {verdict}");
        }
    }
    answers.into_iter().map(|(kind, _)| kind).collect()
}
