//! A multi-producer, single-consumer queue whose receiver also waits for sockets.
//!
//! No wake-up is lost: mail is never left waiting while its receiver sleeps. A sender makes a system
//! call only if the receiver is asleep, and then only the first sender does. The queue has no bound
//! of its own, so each sender must bound what it sends.

use std::{
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use mio::{Events, Poll, Registry, Token, Waker};
use rustix::event::{PollFd, Timespec};

/// The token of the event that only says "look in the mailbox".
pub const MAIL: Token = Token(usize::MAX);

/// The senders' side of the queue.
pub struct Mailbox<T> {
    state: Mutex<State<T>>,
    waker: Waker,
}

struct State<T> {
    mail: Vec<T>,
    /// What the senders that [count](Mailbox::send_with) their mail have counted.
    weight: usize,
    asleep: bool,
}

impl<T> Mailbox<T> {
    pub fn send(&self, mail: T) {
        self.send_with(|waiting, _| waiting.push(mail));
    }

    /// Lets `add` add to what is waiting, and to its weight.
    pub fn send_with(&self, add: impl FnOnce(&mut Vec<T>, &mut usize)) {
        let mut state = self.lock();
        let State { mail, weight, .. } = &mut *state;
        add(mail, weight);
        let wake = std::mem::take(&mut state.asleep);
        drop(state);
        if wake {
            self.waker.wake().expect("an eventfd takes every write");
        }
    }

    fn lock(&self) -> std::sync::MutexGuard<'_, State<T>> {
        self.state.lock().expect("a panic stops the node")
    }
}

/// The receiving side of a [`Mailbox`], which also owns its thread's poller.
pub struct MailboxReceiver<T> {
    poll: Poll,
    mailbox: Arc<Mailbox<T>>,
}

impl<T> MailboxReceiver<T> {
    pub fn new() -> io::Result<MailboxReceiver<T>> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), MAIL)?;
        let state = Mutex::new(State { mail: Vec::new(), weight: 0, asleep: false });
        Ok(MailboxReceiver { poll, mailbox: Arc::new(Mailbox { state, waker }) })
    }

    pub fn mailbox(&self) -> Arc<Mailbox<T>> {
        self.mailbox.clone()
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Waits at most `limit` for a socket or for mail, and collects both. `mail` must be empty.
    pub fn sleep(&mut self, limit: Duration, events: &mut Events, mail: &mut Vec<T>) {
        debug_assert!(mail.is_empty(), "the caller has mail that it has not handled");
        let limit = if self.begin_sleep() { limit } else { Duration::ZERO };
        self.poll(limit, events);
        self.end_sleep();
        self.collect(mail);
    }

    /// From now on mail makes the [registry](Self::registry) readable. Fails if some is waiting already.
    pub fn begin_sleep(&self) -> bool {
        let mut state = self.mailbox.lock();
        state.asleep = state.mail.is_empty();
        state.asleep
    }

    pub fn end_sleep(&self) {
        self.mailbox.lock().asleep = false;
    }

    pub fn has_mail(&self) -> bool {
        !self.mailbox.lock().mail.is_empty()
    }

    /// Collects the sockets' events. The limit is rounded up to whole milliseconds.
    pub fn poll(&mut self, limit: Duration, events: &mut Events) {
        match self.poll.poll(events, Some(limit)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => events.clear(),
            result => result.expect("waiting on our own poller"),
        }
    }

    /// Collects mail, and neither waits nor looks at the sockets. `mail` must be empty.
    pub fn collect(&mut self, mail: &mut Vec<T>) {
        let mut state = self.mailbox.lock();
        state.weight = 0;
        std::mem::swap(&mut state.mail, mail);
    }
}

/// Waits at most `limit`, to the microsecond, until one of several pollers has events.
pub fn await_any(pollers: &mut [PollFd], limit: Duration) {
    let limit = Timespec { tv_sec: limit.as_secs() as _, tv_nsec: limit.subsec_nanos().into() };
    match rustix::event::poll(pollers, Some(&limit)) {
        Ok(_) | Err(rustix::io::Errno::INTR) => {}
        Err(error) => panic!("waiting on our own pollers: {error}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wake_up_is_lost() {
        const ROUNDS: u32 = 5_000;
        let (left, right) = (MailboxReceiver::new().unwrap(), MailboxReceiver::new().unwrap());
        let (to_left, to_right) = (left.mailbox(), right.mailbox());
        // With one piece of mail in play, a lost wake-up leaves both sides asleep until the limit.
        let play = |mut receiver: MailboxReceiver<u32>, other: Arc<Mailbox<u32>>| {
            let (mut events, mut mail) = (Events::with_capacity(4), Vec::new());
            loop {
                let began = std::time::Instant::now();
                receiver.sleep(Duration::from_secs(60), &mut events, &mut mail);
                assert!(began.elapsed() < Duration::from_secs(60));
                if let Some(round) = mail.pop() {
                    other.send(round + 1);
                    if round >= ROUNDS {
                        return;
                    }
                }
            }
        };
        to_left.send(0);
        std::thread::scope(|scope| {
            scope.spawn(|| play(left, to_right));
            scope.spawn(|| play(right, to_left));
        });
    }
}
