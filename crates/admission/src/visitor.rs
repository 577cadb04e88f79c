//! One connection, as those who serve it see it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use coppice_market::FarmSize;
use coppice_proof::Address;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, Sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::charges::Tab;
use crate::room::{Backlog, MemoryBudget};
use crate::{Allowance, Class, Port};

/// How long a connection may take over its handshakes and the start of its first call.
const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a busy regular's key is looked up.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
const MAX_LONG_READS: usize = 64;

/// One admitted connection: its class, its debt and the memory that it holds.
pub struct Visitor {
    number: Number,
    pub(crate) port: Arc<Port>,
    source: Arc<Allowance>,
    pub(crate) dismissal: CancellationToken,
    tab: Mutex<Tab>,
    footprint: Mutex<Footprint>,
    /// The account and the key that made it a regular, and when to look at them again.
    voucher: Mutex<Option<(Address, Address, Instant)>>,
    pub(crate) backlog: Mutex<Backlog>,
    pub(crate) long_reads: Arc<Semaphore>,
}

/// What a regular does for its account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It takes jobs, or delivers their proofs.
    Prover,
    /// It submits batches.
    Operator,
    /// It is a coordinator.
    Peer,
    /// It is a worker of some coordinator.
    Worker,
}

/// Counts connections in the order of their coming.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Number(pub(crate) u64);

struct Footprint {
    held: u64,
    /// All that has been read from the socket. Any of it may still lie in HTTP/2's buffers.
    heard: u64,
    idle_at: Instant,
}

impl Visitor {
    pub(crate) fn new(number: Number, port: Arc<Port>, source: Arc<Allowance>) -> Visitor {
        let idle_at = Instant::now() + FIRST_CALL_TIMEOUT;
        Visitor {
            number,
            port,
            source,
            dismissal: CancellationToken::new(),
            tab: Mutex::new(Tab::new()),
            footprint: Mutex::new(Footprint { held: 0, heard: 0, idle_at }),
            voucher: Mutex::default(),
            backlog: Mutex::new(Backlog::new()),
            long_reads: Semaphore::new(MAX_LONG_READS).into(),
        }
    }

    /// Runs `visit` unless it is dismissed, and gives up its seat however it ends.
    pub(crate) fn stay(self: Arc<Self>, visit: impl Future) -> impl Future<Output = ()> {
        struct Seated(Arc<Visitor>);
        impl Drop for Seated {
            fn drop(&mut self) {
                self.0.port.table.lock().dismiss(self.0.number);
            }
        }
        // The visit is boxed, or each layer of future around it would keep a copy of its size.
        let (seated, visit) = (Seated(self), Box::pin(visit));
        async move {
            let seated = seated;
            seated.0.dismissal.run_until_cancelled(visit).await;
        }
    }

    /// Waits for one of the handshakes that its source and the port allow each second. A source's
    /// connections go in the order of their coming, and the sources take turns at the port.
    pub async fn turn_to_shake_hands(&self) {
        let _first_of_its_source = self.source.take_handshake().await;
        let _first_of_all = self.port.commons.take_handshake().await;
    }

    /// The present class of the connection.
    pub fn class(&self) -> Class {
        self.tab.lock().class()
    }

    /// Makes it a regular, for acting for `account`, if its `role` has a seat left.
    pub fn promote(&self, account: Address, role: Role, size: impl FnOnce() -> FarmSize) {
        if self.class() == Class::Stranger {
            let size = size();
            self.port.table.lock().promote(self.number, account, role, size);
        }
    }

    /// Remembers which key vouched for a stranger, so that its right can be reviewed later.
    pub fn note_voucher(&self, account: Address, signer: Address) {
        if self.class() == Class::Stranger {
            *self.voucher.lock() = Some((account, signer, Instant::now() + REVIEW_INTERVAL));
        }
    }

    /// The account and the key that made it a regular, if it is time to look at them again.
    pub fn voucher_to_review(&self) -> Option<(Address, Address)> {
        let (mut voucher, now) = (self.voucher.lock(), Instant::now());
        let (account, signer, review_at) = voucher.as_mut().filter(|(.., at)| *at <= now)?;
        *review_at = now + REVIEW_INTERVAL;
        Some((*account, *signer))
    }

    /// Makes the connection a stranger again.
    pub fn demote(&self) {
        *self.voucher.lock() = None;
        self.port.table.lock().demote(self.number);
    }

    pub(crate) fn move_to(&self, class: Class) {
        self.tab.lock().move_to(class);
    }

    /// Adds `cost` to its tab, whether or not anybody waits for the debt.
    pub fn charge(self: &Arc<Self>, cost: u64) -> Debt {
        Debt { total: self.tab.lock().charge(cost), visitor: self.clone(), alarm: None }
    }

    /// Pays in advance for what useful work will cost.
    pub fn credit(&self, amount: u64) {
        self.tab.lock().credit(amount);
    }

    /// Takes back at most this `amount` of the credit that it has not spent.
    pub fn take_back(&self, amount: u64) {
        self.tab.lock().take_back(amount);
    }

    /// Counts `bytes` of memory against it. While anything is held, it is not idle.
    pub fn hold(self: &Arc<Self>, bytes: u64) -> Hold {
        let mut hold = Hold { visitor: self.clone(), bytes: 0 };
        hold.grow(bytes);
        hold
    }

    pub(crate) fn hear(&self, bytes: u64) {
        self.footprint.lock().heard += bytes;
    }

    pub(crate) fn note_sent(&self, bytes: u64) {
        self.backlog.lock().note_sent(bytes);
    }

    pub(crate) fn room(&self, class: Class) -> &MemoryBudget {
        &self.port.rooms[class as usize]
    }

    pub(crate) fn overdue_answers(&self, class: Class, now: Instant) -> Option<u64> {
        self.backlog.lock().overdue(class, now)
    }

    /// The most memory that it may be using, unless it has been idle for too long.
    pub(crate) fn burden(&self, now: Instant) -> Option<u64> {
        let Footprint { held, heard, idle_at } = *self.footprint.lock();
        let held = held + self.backlog.lock().made();
        let buffered = if self.class() == Class::Stranger { heard } else { 0 };
        (held > 0 || now < idle_at).then_some(held + buffered)
    }
}

/// Completes when a connection has paid for all that it had been charged.
pub struct Debt {
    visitor: Arc<Visitor>,
    total: u64,
    alarm: Option<Pin<Box<Sleep>>>,
}

impl Future for Debt {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Debt { visitor, total, alarm } = self.get_mut();
        let (source, port) = (&visitor.source.purses, &visitor.port.commons.purses);
        loop {
            let later = visitor.tab.lock().wait(*total, Instant::now(), source, port);
            let Some(later) = later else { return Poll::Ready(()) };
            ready!(alarm.insert(Box::pin(sleep_until(later))).as_mut().poll(context));
        }
    }
}

/// Memory that is in use for a connection, until this is dropped.
pub struct Hold {
    visitor: Arc<Visitor>,
    bytes: u64,
}

impl Hold {
    /// Holds `bytes` more.
    pub fn grow(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.visitor.footprint.lock().held += bytes;
    }

    /// How many bytes are held.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut footprint = self.visitor.footprint.lock();
        footprint.held -= self.bytes;
        footprint.idle_at = Instant::now() + IDLE_TIMEOUT;
    }
}
