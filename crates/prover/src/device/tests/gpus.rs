//! A server of several GPUs, each of which fails alone.

use super::*;

const SLOTS: usize = 4;
const FOR_GOOD: Duration = Duration::from_hours(1_000);

impl Rig {
    fn server<const GPUS: usize>(cards: [Card; GPUS]) -> Rig {
        let backends = Vec::from(cards.map(|card| Arc::new(Backend(card.into(), Vec::new()))));
        let gpu = |(id, it): (usize, &Arc<Backend>)| Gpu {
            id: id.to_string(),
            slots: SLOTS,
            system: it.clone(),
        };
        let all = Backend(Mutex::default(), backends.iter().enumerate().map(gpu).collect());
        Self::of(GPUS * SLOTS, all, backends)
    }

    fn gpu(&self, number: usize) -> parking_lot::MutexGuard<'_, Card> {
        self.backends[number + 1].0.lock()
    }

    fn count(&self, of: impl Fn(&Card) -> usize) -> Vec<usize> {
        self.backends[1..].iter().map(|it| of(&it.0.lock())).collect()
    }
}

fn sound() -> Card {
    Card::default()
}

fn broken() -> Card {
    Card { broken_until: Some(Instant::now() + FOR_GOOD), ..Card::default() }
}

#[tokio::test(start_paused = true)]
async fn jobs_are_spread_over_the_gpus_and_fill_them_all() {
    let (rig, began) = (Rig::server([sound(), sound(), sound()]), Instant::now());
    rig.prove_batch("heron/0", 3).await;
    assert_eq!(rig.count(|it| it.proofs_of_process), [1, 1, 1]);
    rig.prove_batch("heron/1", 120).await;
    assert_eq!((began.elapsed(), rig.device.capacity()), (11 * JOB_TIME, 3 * SLOTS));
}

#[tokio::test(start_paused = true)]
async fn a_leaf_is_proved_on_the_gpu_that_executed_it() {
    let rig = Rig::server([sound(), sound()]);
    let request = Request { is_execution: true, ..Rig::request("heron/0/0.0") };
    let other = rig.device.turn(&rig.ticket("heron/0/0.1")).await;
    let execution = rig.device.turn(&rig.device.ticket(rig.backend.clone(), request)).await;
    let executed_by = execution.system();
    drop((other, execution));
    let proof = rig.device.turn(&rig.ticket("heron/0/0.0")).await;
    assert!(Arc::ptr_eq(&proof.system(), &executed_by));
}

#[tokio::test(start_paused = true)]
async fn a_job_s_second_ticket_goes_to_another_gpu() {
    let rig = Rig::server([sound(), sound()]);
    let mut turns = Vec::new();
    for job in ["heron/0/0.0", "heron/0/0.1", "heron/0/0.0"] {
        turns.push(rig.device.turn(&rig.ticket(job)).await);
    }
    assert!(!Arc::ptr_eq(&turns[0].system(), &turns[2].system()));
}

#[tokio::test(start_paused = true)]
async fn broken_gpus_cost_no_job_and_stop_no_other_and_work_again_once_mended() {
    for (cards, working) in
        [([broken(), sound(), sound(), sound()], 3), ([broken(), broken(), sound(), broken()], 1)]
    {
        let (rig, began) = (Rig::server(cards), Instant::now());
        assert_eq!(rig.prove_batch("heron/0", 480).await, 0);
        let (took, least) = (began.elapsed(), JOB_TIME * (480 / SLOTS / working) as u32);
        assert!(took <= least + 3 * JOB_TIME, "{took:?} on {working}");
        assert!(rig.count(|it| it.failed_tries).iter().all(|&tries| tries <= 4 * SLOTS));
        assert!(matches!(*rig.gpu(2), Card { restarts: 0, tests: 0, .. }));
        assert_eq!((rig.takes_offers(), rig.device.capacity()), (true, working * SLOTS));

        (0..4).for_each(|number| *rig.gpu(number) = Card { restarts: 99, ..sound() });
        assert_eq!(rig.prove_batch("heron/1", 480).await, 0);
        assert_eq!(rig.device.capacity(), 4 * SLOTS);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gpu_that_passes_its_tests_and_fails_every_job_gets_ever_fewer() {
    let rig = Rig::server([Card { leak: Some(0), ..sound() }, sound()]);
    for batch in 0..4 {
        assert_eq!(rig.prove_batch(&format!("heron/{batch}"), 360).await, 0);
    }
    let tries = rig.gpu(0).failed_tries;
    assert!(tries <= 32, "{tries} tries in an hour");
}

#[tokio::test(start_paused = true)]
async fn a_gpu_that_lacks_room_or_leaks_is_still_used() {
    for card in [Card { room: Some(2), ..sound() }, Card { leak: Some(20), ..sound() }] {
        let (rig, began) = (Rig::server([card, sound()]), Instant::now());
        assert_eq!(rig.prove_batch("heron/0", 600).await, 0);
        let took = began.elapsed();
        assert!(took < JOB_TIME * 600 / 5, "{took:?}, {:?}", rig.gpu(0));
        assert!(matches!(*rig.gpu(1), Card { restarts: 0, tests: 0, .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_nobody_can_prove_disturbs_two_gpus() {
    let rig = Rig::server([(); 8].map(|()| sound()));
    assert!(!rig.prove("bad/0/0.0").await);
    assert_eq!(rig.count(|it| it.failed_tries), [1, 2, 0, 0, 0, 0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_nobody_can_prove_costs_two_tries_a_job_and_no_slot() {
    let rig = Rig::server([(); 4].map(|()| sound()));
    rig.prove_batch("heron/0", 32).await;
    assert_eq!(rig.prove_batch("bad/0", 512).await, 512);
    let tries: usize = rig.count(|it| it.failed_tries).iter().sum();
    assert!(tries <= 2 * 512 + 16 * SLOTS, "{tries} tries");
    assert_eq!(rig.prove_batch("heron/1", 64).await, 0);
    assert_eq!((rig.count(|it| it.tests), rig.device.capacity()), (vec![1; 4], 4 * SLOTS));
}

#[tokio::test(start_paused = true)]
async fn one_gpu_s_failure_does_not_say_that_the_server_is_too_small() {
    let rig = Rig::server([sound(), sound()]);
    let job = rig.ticket("heron/0/0.0");
    rig.device.turn(&job).await.failed();
    assert!(!rig.device.may_be_too_small(&job));
    rig.device.turn(&job).await.failed();
    assert!(rig.device.may_be_too_small(&job));
}
