//! A daemon that stays up while every coordinator's disk is restored from a backup.

use std::process::Command;

use anyhow::Result;

use crate::rig::{NODES, Seen, Stage};

#[tokio::test]
async fn a_lease_that_was_won_after_the_backup_is_proved_again() -> Result<()> {
    let mut stage = Stage::set(|_| {}).await?;
    let mut daemon = stage.start();
    stage.submit().await?;
    daemon.allow(2);
    for step in [Seen::Leased, Seen::Won, Seen::Leased, Seen::Won] {
        daemon.sees(step).await;
    }
    let root = daemon.sees(Seen::Leased).await;
    (0..NODES).for_each(|node| stage.cluster.kill(node));
    for node in 0..NODES {
        let data = &stage.cluster.config(node).data_dir;
        assert!(
            Command::new("cp")
                .arg("-a")
                .arg(data)
                .arg(data.with_extension("old"))
                .status()?
                .success()
        );
        stage.cluster.restart(node);
    }
    stage.cluster.ready().await;
    daemon.allow(1);
    assert_eq!(daemon.sees(Seen::Won).await, root);
    // An unanswered delivery would be sent again, and win with no second proof.
    daemon.until_arrivals(3).await;

    (0..NODES).for_each(|node| stage.cluster.wipe(node));
    for node in 0..NODES {
        let data = &stage.cluster.config(node).data_dir;
        std::fs::rename(data.with_extension("old"), data)?;
        stage.cluster.resume(node);
        stage.cluster.restart(node);
    }
    stage.cluster.ready().await;
    stage.prover.client().accept_rollback().await?;
    assert_eq!(daemon.sees(Seen::Resumed).await, root);
    stage.finish(&daemon).await
}
