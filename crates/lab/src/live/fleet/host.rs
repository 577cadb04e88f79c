//! The child process in which some provers live.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use coppice_client::{Dial, Tcp};
use tokio::task::JoinSet;

use super::channel::{self, Cue};
use super::life::Life;
use crate::history::Observation;
use crate::live::network::{ClientHost, Uplink};
use crate::live::{Clock, Recorder};

const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// Hosts the provers that a fleet sends over standard input, until it says stop.
///
/// One thread runs them all, and others exist only while there is hashing to do, so that a machine
/// can hold thousands of hosts.
pub fn host() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(serve());
    coppice_worker::stop_in_background(runtime);
    outcome
}

async fn serve() -> Result<()> {
    let socket = std::io::stdin().as_fd().try_clone_to_owned()?;
    let (mut reports, mut cues) = channel::open::<Vec<Observation>, Cue>(socket.into())
        .context("only the lab can run this command")?;
    let Some(Cue::Enlist(troupe)) = cues.next().await? else { bail!("no provers were sent") };
    reports.send(&Vec::new()).await?;
    let Some(Cue::Begin(timeline)) = cues.next().await? else { bail!("the run never began") };

    let (troupe, recorder) = (Arc::new(*troupe), Recorder::new(Clock::of(timeline)));
    let (mut lives, mut uplinks) = (JoinSet::new(), Vec::new());
    for prover in &troupe.provers {
        let host = ClientHost { site: prover.site, number: prover.number as usize };
        let uplink =
            |conditions| Uplink::new(&troupe.urls, conditions, host, prover.draws("uplink"));
        let uplink = troupe.conditions.as_ref().map(uplink);
        uplinks.extend(uplink.clone());
        let (prover, troupe, recorder) = (prover.clone(), Arc::clone(&troupe), recorder.clone());
        let dialer = uplink.clone().map_or(Arc::new(Tcp) as Arc<dyn Dial>, |it| Arc::new(it));
        lives.spawn(Life { prover, troupe, dialer, uplink, understatement: None, recorder }.live());
    }

    let mut ticks = tokio::time::interval(REPORT_INTERVAL);
    loop {
        tokio::select! {
            cue = cues.next() => match cue? {
                Some(Cue::Reach(rows)) => {
                    uplinks.iter().zip(rows).for_each(|(uplink, row)| uplink.reach(|node| row[node]));
                }
                _ => break,
            },
            Some(life) = lives.join_next() => life??,
            _ = ticks.tick() => {
                let observations = recorder.take();
                if !observations.is_empty() {
                    reports.send(&observations).await?;
                }
            }
        }
    }
    lives.shutdown().await;
    // The daemons' own tasks end a moment later, and report the work that they abandon.
    tokio::task::yield_now().await;
    reports.send(&recorder.take()).await
}
