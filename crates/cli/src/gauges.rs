//! The metrics and the log of a command that looks at a chain again and again.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coppice_telemetry::{Monitored, Scrape};
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::sleep;

use crate::failure::{Exit, Failure, Outcome};
use crate::metrics;
use crate::output::Output;

/// A look that has not ended for so long counts as a failed one.
const LONGEST_LOOK: Duration = Duration::from_mins(1);
const START_INTERVAL: Duration = Duration::from_secs(2);

/// A metric's name after the prefix, its help, and its value.
pub(crate) type Gauge = (&'static str, &'static str, f64);

/// The last look's gauges. After a failed one there is only `PREFIX_working`, so no alert rests on stale figures.
pub(crate) struct Gauges {
    prefix: &'static str,
    last: Mutex<(Instant, Result<Vec<Gauge>, String>)>,
}

impl Gauges {
    /// Serves them at `address`, if there is one.
    pub(crate) async fn serve(
        prefix: &'static str,
        address: Option<SocketAddr>,
        output: Output,
    ) -> Outcome<Arc<Self>> {
        let last = Mutex::new((Instant::now(), Err("it is starting".into())));
        let gauges = Arc::new(Self { prefix, last });
        if let Some(address) = address {
            let listener = metrics::listen(address, 0).await?;
            let url = format!("http://{}/metrics", listener.local_addr().unwrap_or(address));
            output.print_event(&json!({ "metrics": url }), format!("The metrics are at {url}"));
            tokio::spawn(coppice_telemetry::serve(listener, gauges.clone()));
        }
        Ok(gauges)
    }

    /// Repeats the `start` of a command while it gets no answer. Such commands wait out any outage, and
    /// machines that boot together come up in any order.
    pub(crate) async fn until_started<T>(
        &self,
        mut start: impl AsyncFnMut() -> Outcome<T>,
    ) -> Outcome<T> {
        loop {
            match start().await {
                Err(Failure { exit: Exit::Unreachable, message, .. }) => self.note(Err(message)),
                outcome => return outcome,
            }
            sleep(START_INTERVAL).await;
        }
    }

    /// Notes a look's result, and logs a failure unless the last look had the same.
    pub(crate) fn note(&self, look: Result<Vec<Gauge>, impl Display>) {
        let (look, mut last) = (look.map_err(|error| error.to_string()), self.last.lock());
        if let Err(reason) = &look
            && last.1.as_ref().err() != Some(reason)
        {
            tracing::warn!("will try again: {reason}");
        }
        *last = (Instant::now(), look);
    }

    fn current(&self) -> Result<Vec<Gauge>, String> {
        let (time, look) = self.last.lock().clone();
        if time.elapsed() > LONGEST_LOOK { Err("its last look has not ended".into()) } else { look }
    }
}

impl Monitored for Gauges {
    fn readiness(&self) -> Result<(), String> {
        self.current().map(drop)
    }

    fn measure(&self, scrape: &mut Scrape) {
        let (prefix, current) = (self.prefix, self.current());
        scrape.flag(&format!("{prefix}_working"), "Its last look has succeeded", current.is_ok());
        for (name, help, value) in current.unwrap_or_default() {
            scrape.gauge(&format!("{prefix}_{name}"), help, value);
        }
    }
}
