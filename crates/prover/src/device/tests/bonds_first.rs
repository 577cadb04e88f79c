//! What a job with a bond waits for, and what it does not.

use futures::FutureExt;

use super::*;

impl Rig {
    fn execution(&self, job: &str) -> Ticket {
        self.device
            .ticket(self.backend.clone(), Request { is_execution: true, ..Self::request(job) })
    }
}

#[tokio::test(start_paused = true)]
async fn an_execution_that_fails_beside_a_long_job_holds_up_no_proof() {
    let rig = Rig::new(3, Card::default());
    let _long = rig.device.turn(&rig.ticket("whale/0/0.0")).await;
    let hog = rig.execution("hog/0/0.0");
    assert!(rig.device.turn(&hog).await.failed());
    let mut again = Box::pin(rig.device.turn(&hog));
    assert!(timeout(JOB_TIME, &mut again).await.is_err(), "its next try is alone");

    let span = ["heron/0/0.0", "heron/0/0.1"].map(|job| rig.ticket(job));
    let turns = span.each_ref().map(|it| rig.device.turn(it).now_or_never());
    assert!(turns.iter().all(Option::is_some) && rig.takes_offers());
}

#[tokio::test(start_paused = true)]
async fn a_pressed_job_waits_neither_for_a_long_job_nor_for_a_self_test() {
    for is_under_test in [false, true] {
        let rig = Rig::new(2, Card::default());
        let long = rig.device.turn(&rig.ticket("whale/0/0.0")).await;
        let short = rig.ticket("heron/0/0.0");
        rig.device.turn(&short).await.failed();
        let _long = Some(long).filter(|_| !is_under_test);
        rig.card().out_until = is_under_test.then(|| Instant::now() + 100 * JOB_TIME);
        let mut again = Box::pin(rig.device.turn(&short));
        assert!(timeout(10 * JOB_TIME, &mut again).await.is_err());
        short.press();
        assert!(timeout(JOB_TIME, again).await.unwrap().has_jumped_the_queue());
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_pressed_job_that_is_known_to_be_sound_has_a_process_replaced_under_another() {
    for is_sound in [false, true] {
        let rig = Rig::new(2, Card::default());
        let _long = rig.device.turn(&rig.ticket("whale/0/0.0")).await;
        let request = Request { is_sound, ..Rig::request("heron/0/0.0") };
        let short = rig.device.ticket(rig.backend.clone(), request);
        rig.device.turn(&short).await.failed();
        short.press();
        timeout(JOB_TIME, rig.device.turn(&short)).await.unwrap();
        assert_eq!(rig.card().restarts, u64::from(is_sound));
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_is_replaced_only_if_executions_are_cut_short_in_a_row() {
    let rig = Rig::new(1, Card::default());
    for (is_answered, restarts) in [(false, 0), (true, 0), (false, 0), (false, 1)] {
        let turn = rig.device.turn(&rig.execution("heron/0/0.0")).await;
        sleep(JOB_TIME).await;
        if is_answered {
            turn.executed()
        } else {
            turn.cut_short()
        }
        drop(turn);
        assert_eq!(rig.card().restarts, restarts);
    }
}
