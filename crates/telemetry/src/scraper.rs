//! Anybody may ask for the metrics, and taking them walks all of a program's state. So those who
//! ask at the same time share one scrape, and each scrape is followed by a rest.

use std::sync::Arc;

use axum::body::Bytes;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Monitored, Scrape, process};

/// The rest is so many times as long as the scrape, which thus takes a tenth of one thread at most.
const REST: u32 = 9;

pub(crate) struct Scraper {
    program: Arc<dyn Monitored>,
    latest: Mutex<Option<Taken>>,
}

struct Taken {
    text: Bytes,
    began: Instant,
    rests_until: Instant,
}

impl Scraper {
    pub(crate) fn new(program: Arc<dyn Monitored>) -> Scraper {
        Scraper { program, latest: Mutex::default() }
    }

    /// The metrics, taken after this call began.
    pub(crate) async fn text(&self) -> Bytes {
        let asked_at = Instant::now();
        let mut latest = self.latest.lock().await;
        match &*latest {
            Some(taken) if taken.began > asked_at => return taken.text.clone(),
            Some(taken) => sleep_until(taken.rests_until).await,
            None => {}
        }
        let (began, mut scrape) = (Instant::now(), Scrape::default());
        process::measure(&mut scrape);
        self.program.measure(&mut scrape);
        let text = Bytes::from(scrape.text());
        let rests_until = Instant::now() + began.elapsed() * REST;
        latest.insert(Taken { text, began, rests_until }).text.clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use tokio::task::JoinSet;

    use super::*;

    /// Counts its scrapes.
    impl Monitored for AtomicUsize {
        fn readiness(&self) -> Result<(), String> {
            Ok(())
        }

        fn measure(&self, _: &mut Scrape) {
            self.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    #[tokio::test]
    async fn a_flood_shares_a_few_scrapes_and_nobody_gets_an_old_one() {
        let scrapes = Arc::new(AtomicUsize::new(0));
        let scraper = Arc::new(Scraper::new(scrapes.clone()));
        let flood = vec![scraper.clone(); 1_000];
        JoinSet::from_iter(flood.into_iter().map(async |it| it.text().await)).join_all().await;
        let before = scrapes.load(Relaxed);
        assert!(before < 500, "{before} scrapes");
        scraper.text().await;
        assert_eq!(scrapes.load(Relaxed), before + 1);
    }
}
