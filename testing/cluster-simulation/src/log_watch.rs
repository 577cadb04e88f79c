//! Listens to what the code under test logs, and notices if it panics.
//!
//! A message that the code logs marks a path worth knowing about, so counting them shows whether
//! the faults bite. A run stays on one thread, and so does all that is noted here.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::panic;
use std::sync::Once;
use std::time::Duration;

use tracing::field::Field;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{Layer, registry};

/// How often each thing happened.
pub type Paths = BTreeMap<String, u64>;

#[derive(Default)]
struct Notes {
    is_watching: bool,
    prints: bool,
    now: Duration,
    node: Option<usize>,
    paths: Paths,
    panic: Option<String>,
}

thread_local! {
    static NOTES: RefCell<Notes> = RefCell::default();
}

/// Starts to watch a run on this thread. If it `prints`, `RUST_LOG` may choose what.
pub(crate) fn begin(prints: bool) {
    static INSTALL: Once = Once::new();
    INSTALL.call_once(|| {
        let chosen = std::env::var("RUST_LOG").ok().filter(|_| prints);
        let targets = chosen.and_then(|targets| targets.parse().ok());
        let targets = targets.unwrap_or(Targets::new().with_target("coppice", Level::DEBUG));
        registry().with(targets).with(Listener).init();
        // Tokio swallows a task's panic, and the rest of its process carries on.
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            match NOTES.with_borrow(|notes| notes.is_watching) {
                true => {
                    NOTES.with_borrow_mut(|notes| _ = notes.panic.get_or_insert(panic.to_string()))
                }
                false => usual(panic),
            }
        }));
    });
    NOTES.set(Notes { is_watching: true, prints, ..Notes::default() });
}

/// Says which node runs next, if any.
pub(crate) fn turn_to(now: Duration, node: Option<usize>) {
    NOTES.with_borrow_mut(|notes| (notes.now, notes.node) = (now, node));
}

/// The run's first panic.
pub(crate) fn panic() -> Option<String> {
    NOTES.with_borrow(|notes| notes.panic.clone())
}

pub(crate) fn count(path: String) {
    NOTES.with_borrow_mut(|notes| *notes.paths.entry(path).or_default() += 1);
}

pub(crate) fn end() -> Paths {
    NOTES.take().paths
}

struct Listener;

impl<S: Subscriber> Layer<S> for Listener {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (prints, now, node) = NOTES.with_borrow(|notes| (notes.prints, notes.now, notes.node));
        let (mut message, mut fields) = (String::new(), String::new());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "message" => message = format!("{value:?}"),
            name if prints => _ = write!(fields, " {name}={value:?}"),
            _ => {}
        });
        let target = event.metadata().target();
        let source = target.trim_start_matches("coppice_").split("::").next().unwrap_or(target);
        if prints {
            let node = node.map_or(String::new(), |number| format!("node {number}"));
            println!("{:8.3} {node:7} {source:11} {message}{fields}", now.as_secs_f64());
        }
        count(format!("{source}: {}", gist(&message)));
    }
}

/// A message up to its first particular.
fn gist(message: &str) -> &str {
    let is_particular = |letter: char| letter.is_ascii_digit() || [',', ';', '('].contains(&letter);
    message.split(is_particular).next().unwrap_or(message).trim_end()
}
