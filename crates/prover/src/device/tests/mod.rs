//! A device gets its work done on a card that leaks, breaks or lacks room, and bad jobs cost it little.

mod bonds_first;
mod gpus;

use bytes::Bytes;
use coppice_market::LeaseId;
use coppice_proof::*;
use futures::future::join_all;
use tokio::time::{sleep, sleep_until};

use super::*;

const JOB_TIME: Duration = Duration::from_secs(10);
const START_TIME: Duration = Duration::from_secs(4);

/// A backend's process, and the card under it. A job of the rollup `bad` fails on any.
#[derive(Debug, Default)]
struct Card {
    /// After so many proofs a process fails every job.
    leak: Option<usize>,
    /// A job fails if it finds so many at work.
    room: Option<usize>,
    /// It works on one job at a time, and this is when it is next free.
    queue: Option<Instant>,
    broken_until: Option<Instant>,
    out_until: Option<Instant>,
    restarts: u64,
    tests: usize,
    at_work: usize,
    proofs_of_process: usize,
    failed_tries: usize,
}

#[derive(Debug)]
struct Backend(Mutex<Card>, Vec<Gpu>);

impl ProofSystem for Backend {
    fn outage(&self) -> Option<String> {
        (self.0.lock().out_until > Some(Instant::now())).then(|| "it is starting".into())
    }
    fn gpus(&self) -> &[Gpu] {
        &self.1
    }
    fn starts(&self) -> u64 {
        self.0.lock().restarts + 1
    }
    fn restart(&self) {
        let card = &mut *self.0.lock();
        assert_eq!(card.at_work, 0, "a restart has failed a job");
        (card.restarts, card.proofs_of_process) = (card.restarts + 1, 0);
        card.out_until = Some(Instant::now() + START_TIME);
    }
    fn doubt(&self) {
        let card = &mut *self.0.lock();
        assert_eq!(card.at_work, 0, "a test runs beside a job");
        card.tests += 1;
        card.out_until = card.broken_until.max(Some(Instant::now() + JOB_TIME));
    }
    fn name(&self) -> SystemName {
        "card".parse().unwrap()
    }
    fn identity(&self) -> Digest {
        Digest::ZERO
    }
    fn validate(&self, _: &Profile) -> Result<(), CheckError> {
        unreachable!("a device makes no call")
    }
    fn describe(
        &self,
        _: &Profile,
        _: Tree,
        _: coppice_proof::State,
        _: &Transactions,
    ) -> Result<Manifest, CheckError> {
        unreachable!("a device makes no call")
    }
    fn prove_leaf(&self, _: &Task, _: &LeafInput, _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        unreachable!("a device makes no call")
    }
    fn merge(&self, _: &Task, _: &[Proof; 2], _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        unreachable!("a device makes no call")
    }
    fn check(&self, _: &Task, _: &[u8]) -> Result<ProofId, CheckError> {
        unreachable!("a device makes no call")
    }
    fn check_final(
        &self,
        _: &Profile,
        _: Tree,
        _: BatchId,
        _: coppice_proof::State,
        _: &Transactions,
        _: &[u8],
    ) -> Result<coppice_proof::State, CheckError> {
        unreachable!("a device makes no call")
    }
}

struct Rig {
    device: Arc<Device>,
    backend: Arc<Backend>,
    /// By the index of each one's processor. The first is `backend`.
    backends: Vec<Arc<Backend>>,
    slots: usize,
}

impl Rig {
    fn new(slots: usize, card: Card) -> Rig {
        Self::of(slots, Backend(card.into(), Vec::new()), Vec::new())
    }

    fn of(slots: usize, backend: Backend, gpus: Vec<Arc<Backend>>) -> Rig {
        let (device, backend) = (Arc::<Device>::default(), Arc::new(backend));
        device.set_slots(slots as u32);
        Rig { device, backends: [vec![backend.clone()], gpus].concat(), backend, slots }
    }

    fn takes_offers(&self) -> bool {
        self.device.takes_offers(&(self.backend.clone() as _))
    }

    fn card(&self) -> parking_lot::MutexGuard<'_, Card> {
        self.backend.0.lock()
    }

    fn ticket(&self, job: &str) -> Ticket {
        self.device.ticket(self.backend.clone(), Self::request(job))
    }

    fn request(job: &str) -> Request {
        let job = format!("{job}/0").parse::<LeaseId>().unwrap().job;
        Request {
            job,
            work: Work(1),
            time_allowed: 5 * JOB_TIME,
            is_execution: false,
            is_sound: false,
        }
    }

    /// Tries the job until it is proved or must be given back, and says which.
    async fn prove(&self, job: &str) -> bool {
        let ticket = self.ticket(job);
        loop {
            let turn = self.device.turn(&ticket).await;
            let Backend(card, _) = &*self.backends[turn.so_far().processor];
            let fails = {
                let card = &mut *card.lock();
                card.at_work += 1;
                job.starts_with("bad")
                    || card.leak.is_some_and(|leak| card.proofs_of_process >= leak)
                    || card.room.is_some_and(|room| card.at_work > room)
                    || card.broken_until > Some(Instant::now())
            };
            let start = card.lock().queue.as_mut().map(|free_at| {
                let start = Instant::now().max(*free_at);
                *free_at = start + JOB_TIME;
                start
            });
            sleep_until(start.unwrap_or_else(Instant::now)).await;
            sleep(if fails { JOB_TIME / 2 } else { JOB_TIME }).await;
            card.lock().at_work -= 1;
            if !fails {
                card.lock().proofs_of_process += 1;
                turn.proved();
                return true;
            }
            card.lock().failed_tries += 1;
            if !turn.failed() {
                return false;
            }
        }
    }

    /// Keeps every slot busy with so many leaves of the `batch`. Gives how many were given back.
    async fn prove_batch(&self, batch: &str, leaves: usize) -> usize {
        let indices = Mutex::new(0..leaves);
        let next_index = || indices.lock().next();
        let slot = async |_| {
            let mut given_back = 0;
            while let Some(index) = next_index() {
                given_back += usize::from(!self.prove(&format!("{batch}/0.{index}")).await);
            }
            given_back
        };
        join_all((0..self.slots).map(slot)).await.into_iter().sum()
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_is_busy_until_its_turn_is_dropped_and_the_oldest_job_gets_it() {
    let rig = Rig::new(1, Card::default());
    let [cancelled, older, newer] =
        ["heron/0/0.0", "heron/0/0.1", "heron/0/0.2"].map(|it| rig.ticket(it));
    let lingering = rig.device.turn(&cancelled).await;
    let mut newer = Box::pin(rig.device.turn(&newer));
    let mut older = Box::pin(rig.device.turn(&older));
    assert!(timeout(JOB_TIME, &mut newer).await.is_err());
    assert!(timeout(JOB_TIME, &mut older).await.is_err());
    drop(lingering);
    assert!(timeout(JOB_TIME, &mut newer).await.is_err());
    drop(older.await);
    newer.await;
}

#[tokio::test(start_paused = true)]
async fn a_process_that_leaks_is_replaced_each_time_and_no_job_is_given_back() {
    for (slots, leak) in [(1, 1), (1, 3), (4, 12)] {
        let rig = Rig::new(slots, Card { leak: Some(leak), ..Card::default() });
        assert_eq!(rig.prove_batch("heron/0", 120).await, 0);
        assert!(rig.card().restarts as usize <= 120 / leak);
        assert_eq!((rig.card().tests, rig.device.capacity()), (0, slots));
    }
}

#[tokio::test(start_paused = true)]
async fn a_card_with_less_room_than_slots_proves_every_job_and_wastes_few_tries() {
    for (slots, room) in [(2, 1), (8, 3), (16, 12)] {
        let rig = Rig::new(slots, Card { room: Some(room), ..Card::default() });
        let began = Instant::now();
        assert_eq!(rig.prove_batch("heron/0", 1_000).await, 0);
        let (took, least) = (began.elapsed(), JOB_TIME * 1_000 / room as u32);
        assert!(took < least * 5 / 4, "{took:?} for {room} of {slots}");
        let Card { failed_tries, restarts, .. } = *rig.card();
        assert!(failed_tries <= 50 && restarts == 0, "{failed_tries} tries, {restarts} restarts");

        rig.card().room = None;
        rig.prove_batch("heron/1", 1_000).await;
        rig.prove_batch("heron/2", 1_000).await;
        rig.prove_batch("heron/3", 1_000).await;
        assert_eq!(rig.device.capacity(), slots);
    }
}

#[tokio::test(start_paused = true)]
async fn a_card_that_queues_its_jobs_is_given_no_more_than_fit_in_half_a_lease() {
    let rig = Rig::new(8, Card { queue: Some(Instant::now()), ..Card::default() });
    let began = Instant::now();
    assert_eq!(rig.prove_batch("heron/0", 100).await, 0);
    assert_eq!((rig.device.capacity(), began.elapsed()), (2, 100 * JOB_TIME));
}

#[tokio::test(start_paused = true)]
async fn a_process_is_replaced_when_it_has_let_go_of_a_job_that_ran_out_of_time() {
    let rig = Rig::new(1, Card::default());
    rig.prove_batch("heron/0", 1).await;
    let ticket = rig.ticket("heron/0/0.1");
    let stuck = rig.device.turn(&ticket).await;
    rig.device.ran_out_of_time(&ticket);
    assert_eq!(rig.card().restarts, 0);
    drop(stuck);
    assert_eq!(rig.card().restarts, 1);
}

#[tokio::test(start_paused = true)]
async fn a_broken_card_takes_no_offers_and_keeps_its_jobs_until_it_is_mended() {
    for slots in [1, 2, 8] {
        let rig = Rig::new(slots, Card::default());
        rig.prove_batch("heron/0", 8).await;
        rig.card().broken_until = Some(Instant::now() + Duration::from_mins(2));
        let is_out = async {
            sleep(Duration::from_secs(100)).await;
            !rig.takes_offers()
        };
        assert_eq!(tokio::join!(rig.prove_batch("heron/1", 32), is_out), (0, true));
        assert_eq!((rig.card().tests, rig.device.capacity()), (1, slots));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_nobody_can_prove_costs_one_test_and_few_restarts_and_no_slot() {
    for slots in [1, 8] {
        let rig = Rig::new(slots, Card::default());
        rig.prove_batch("heron/0", 8).await;
        for _ in 0..4 {
            assert_eq!(rig.prove_batch("bad/0", 256).await, 256);
        }
        let Card { tests, restarts, failed_tries, .. } = *rig.card();
        assert!(tests == 1 && restarts <= 16, "{tests} tests, {restarts} restarts");
        assert!(failed_tries <= 4 * (256 + slots), "{failed_tries} tries");
        assert_eq!(rig.device.capacity(), slots);
        assert_eq!(rig.prove_batch("heron/1", 8).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_backend_that_has_proved_no_merge_rests_after_the_second_batch_whose_merge_fails() {
    let rig = Rig::new(1, Card::default());
    rig.prove_batch("heron/0", 1).await;
    let mut rests = Vec::new();
    for job in ["bad/0/1.0", "bad/0/1.1", "bad/1/1.0", "bad/2/1.0", "bad/3/1.0"] {
        let ticket = rig.ticket(job);
        rig.device.turn(&ticket).await.failed();
        rig.card().out_until = None;
        let began = Instant::now();
        while !rig.takes_offers() {
            sleep(Duration::from_secs(1)).await;
        }
        rests.push(began.elapsed().as_secs());
    }
    assert_eq!(rests, [0, 0, 10, 20, 40]);
}

#[tokio::test(start_paused = true)]
async fn restarts_come_ever_more_seldom_however_many_batches_fail() {
    for slots in [1, 4] {
        let (rig, began) = (Rig::new(slots, Card::default()), Instant::now());
        for batch in 0..40 {
            assert_eq!(rig.prove_batch(&format!("heron/{batch}"), slots).await, 0);
            assert_eq!(rig.prove_batch(&format!("bad/{batch}"), slots).await, slots);
        }
        // Six pauses of 10 to 320 s, and then one of 10 minutes each time.
        let (restarts, most) = (rig.card().restarts, 7 + began.elapsed().as_secs() / 600);
        assert!(restarts <= most, "{restarts} restarts in {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_failure_alone_on_a_new_process_says_that_the_device_may_be_too_small() {
    let rig = Rig::new(2, Card::default());
    let [job, neighbour] = ["heron/0/0.0", "heron/0/0.1"].map(|it| rig.ticket(it));
    let crowded = [rig.device.turn(&job).await, rig.device.turn(&neighbour).await];
    crowded[0].failed();
    drop(crowded);
    assert!(!rig.device.may_be_too_small(&job));
    rig.device.turn(&job).await.failed();
    assert!(rig.device.may_be_too_small(&job));
    rig.device.turn(&neighbour).await.failed();
    assert!(!rig.device.may_be_too_small(&neighbour), "its process has had another job");
}
