//! One connection, as those who serve it see it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use coppice_market::FarmSize;
use coppice_proof::Address;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::charges::Tab;
use crate::lobby::Number;
use crate::timeouts::{FIRST_CALL_TIMEOUT, IDLE_TIMEOUT};
use crate::{Allowance, Class, Door};

const MAX_LONG_READS: usize = 64;
/// What one long read by a stranger counts as, of those.
const STRANGER_READ_WEIGHT: u32 = 16;

/// One connection: its class, its debts and its memory.
pub struct Visitor {
    number: Number,
    door: Arc<Door>,
    source: Arc<Allowance>,
    pub(crate) dismissal: CancellationToken,
    tab: Mutex<Tab>,
    /// Wakes those who wait for a debt, when a credit or a new class may have shortened the wait.
    relief: Notify,
    footprint: Mutex<Footprint>,
    long_reads: Semaphore,
}

struct Footprint {
    held: u64,
    /// All that has been read from the socket. Any of it may still lie in HTTP/2's buffers.
    heard: u64,
    idle_at: Instant,
}

impl Visitor {
    pub(crate) fn new(number: Number, door: Arc<Door>, source: Arc<Allowance>) -> Visitor {
        let idle_at = Instant::now() + FIRST_CALL_TIMEOUT;
        Visitor {
            number,
            door,
            source,
            dismissal: CancellationToken::new(),
            tab: Mutex::new(Tab::new()),
            relief: Notify::new(),
            footprint: Mutex::new(Footprint { held: 0, heard: 0, idle_at }),
            long_reads: Semaphore::new(MAX_LONG_READS),
        }
    }

    /// Runs `visit` unless it is dismissed, and gives up its seat however it ends.
    pub(crate) fn stay(self: Arc<Self>, visit: impl Future) -> impl Future<Output = ()> {
        struct Seated(Arc<Visitor>);
        impl Drop for Seated {
            fn drop(&mut self) {
                self.0.door.lobby.lock().dismiss(self.0.number);
            }
        }
        // The visit is boxed, or each layer of future around it would keep a copy of its size.
        let (seated, visit) = (Seated(self), Box::pin(visit));
        async move {
            let seated = seated;
            seated.0.dismissal.run_until_cancelled(visit).await;
        }
    }

    /// Takes one of the handshakes that its source and the port allow each second.
    pub fn may_shake_hands(&self) -> bool {
        let allowances = [&*self.source, &self.door.commons];
        allowances.iter().all(|allowance| allowance.handshakes.lock().take_one(Instant::now()))
    }

    /// Whether it has shown something at stake.
    pub fn class(&self) -> Class {
        self.tab.lock().class()
    }

    /// Makes it a regular, for acting for `account`.
    pub fn promote(&self, account: Address, size: impl FnOnce() -> FarmSize) {
        if self.class() == Class::Stranger {
            let size = size();
            self.door.lobby.lock().promote(self.number, account, size);
        }
    }

    pub(crate) fn move_to(&self, class: Class) {
        self.tab.lock().move_to(class);
        self.relief.notify_waiters();
    }

    /// Adds `cost` to its tab, whether or not anybody waits for the debt.
    pub fn charge(self: &Arc<Self>, cost: u64) -> Debt {
        Debt { total: self.tab.lock().charge(cost), visitor: self.clone(), repayment: None }
    }

    /// Pays in advance for what useful work will cost.
    pub fn credit(&self, amount: u64) {
        self.tab.lock().credit(amount);
        self.relief.notify_waiters();
    }

    /// Pays what it can. Unless that covers `total`, it says when to try again.
    fn pay(&self, total: u64) -> Option<Instant> {
        self.tab.lock().wait(total, Instant::now(), &self.source.purses, &self.door.commons.purses)
    }

    async fn repay(self: Arc<Self>, total: u64) {
        loop {
            let relief = self.relief.notified();
            let Some(later) = self.pay(total) else { return };
            let _ = timeout_at(later, relief).await;
        }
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

    /// The most memory that it may be using, unless it has been idle for too long.
    pub(crate) fn burden(&self, now: Instant) -> Option<u64> {
        let Footprint { held, heard, idle_at } = *self.footprint.lock();
        let buffered = if self.class() == Class::Stranger { heard } else { 0 };
        (held > 0 || now < idle_at).then_some(held + buffered)
    }

    /// Does a `read` whose answer may be long. It can only be charged afterwards, so few run at once.
    pub async fn long_read<T>(self: &Arc<Self>, read: impl Future<Output = T>) -> T {
        let _turn = self.turn_to_read().await;
        read.await
    }

    /// Waits until it may do a long read, and gives what it must keep meanwhile.
    pub async fn turn_to_read(self: &Arc<Self>) -> impl Send {
        let is_stranger = self.class() == Class::Stranger;
        let weight = if is_stranger { STRANGER_READ_WEIGHT } else { 1 };
        let own_turn = self.long_reads.acquire_many(weight).await;
        self.charge(0).await;
        let turn = if is_stranger { Some(self.door.long_reads.acquire().await) } else { None };
        (own_turn, turn)
    }
}

/// Completes when a connection has paid for all that it had been charged.
pub struct Debt {
    visitor: Arc<Visitor>,
    total: u64,
    /// Made only if the debt cannot be paid at once.
    repayment: Option<BoxFuture<'static, ()>>,
}

impl Future for Debt {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let Debt { visitor, total, repayment } = self.get_mut();
        if repayment.is_none() && visitor.pay(*total).is_none() {
            return Poll::Ready(());
        }
        repayment.get_or_insert_with(|| visitor.clone().repay(*total).boxed()).poll_unpin(context)
    }
}

/// Memory that is in use for a connection, until this is dropped.
pub struct Hold {
    visitor: Arc<Visitor>,
    bytes: u64,
}

impl Hold {
    /// Counts so many `bytes` more.
    pub fn grow(&mut self, bytes: u64) {
        self.bytes += bytes;
        self.visitor.footprint.lock().held += bytes;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut footprint = self.visitor.footprint.lock();
        footprint.held -= self.bytes;
        footprint.idle_at = Instant::now() + IDLE_TIMEOUT;
    }
}
