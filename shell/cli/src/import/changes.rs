//! Learning which keys have changed in Redis, as a client with a cache does.
//!
//! After `CLIENT TRACKING ON BCAST`, Redis pushes the name of every key that is written, expires or is
//! evicted. That needs no change to its settings, and no right to replicate.

use std::{
    collections::HashSet,
    mem,
    sync::{Arc, Mutex, MutexGuard, Weak, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use tallyport_client::redis::{Connection, PushInfo, PushKind, Value};

use super::{
    contents::{Key, command, parse},
    source::Source,
};

/// What has not been taken uses Redis's memory.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The import fails if the names of one round's changed keys need more memory than this.
const MAX_BYTES: usize = 4 << 30;
const BYTES_PER_NAME: usize = 64;

#[derive(Default)]
pub struct Changes {
    pub keys: HashSet<Key>,
    /// Redis does not say which database it was.
    pub was_flushed: bool,
    bytes: usize,
}

impl Changes {
    pub fn includes(&self, key: &[u8]) -> bool {
        self.was_flushed || self.keys.contains(key)
    }

    pub fn merge(&mut self, later: Changes) {
        later.keys.into_iter().for_each(|key| self.add(key));
        self.was_flushed |= later.was_flushed;
    }

    fn add(&mut self, key: Key) {
        let bytes = key.len() + BYTES_PER_NAME;
        if self.keys.insert(key) {
            self.bytes += bytes;
        }
    }
}

/// Collects changes on a thread of its own, until it is dropped.
pub struct Tracker<'a> {
    source: &'a Source,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    /// One for each master. None is ever made again, since changes would be missed meanwhile.
    feeds: Vec<Feed>,
    changes: Changes,
    /// The number of the master that was lost, and why.
    failure: Option<(usize, String)>,
}

struct Feed {
    connection: Connection,
    /// Any query on the connection may come across some, and would otherwise drop them.
    pushes: mpsc::Receiver<PushInfo>,
}

impl<'a> Tracker<'a> {
    pub fn start(source: &'a Source) -> Result<Tracker<'a>> {
        let mut state = State::default();
        for master in &source.masters {
            let mut connection = master.connect()?;
            let (sender, pushes) = mpsc::channel();
            connection.set_push_sender(sender);
            master.check_role(&mut connection)?;
            command(("HELLO", 3))
                .exec(&mut connection)
                .and_then(|()| command(("CLIENT", "TRACKING", "ON", "BCAST")).exec(&mut connection))
                .map_err(|error| anyhow!("--from must allow HELLO and CLIENT TRACKING: {error}"))?;
            state.feeds.push(Feed { connection, pushes });
        }
        let state = Arc::new(Mutex::new(state));
        let weak = Arc::downgrade(&state);
        thread::spawn(move || keep_polling(&weak));
        Ok(Tracker { source, state })
    }

    /// Returns every change that Redis made before this call, and that no earlier call returned.
    pub fn take(&self) -> Result<Changes> {
        let mut state = lock(&self.state);
        // Redis announces a turn's changes at the end of that turn, and so after its replies.
        state.poll();
        state.poll();
        if let Some((number, cause)) = &state.failure {
            return Err(self.source.masters[*number].lost(cause));
        }
        for (feed, master) in state.feeds.iter_mut().zip(&self.source.masters) {
            master.check_role(&mut feed.connection)?;
        }
        Ok(mem::take(&mut state.changes))
    }

    /// Whether the next round is already known to have this key.
    pub fn has_changed(&self, key: &[u8]) -> bool {
        lock(&self.state).changes.includes(key)
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("no holder panics")
}

fn keep_polling(state: &Weak<Mutex<State>>) {
    while let Some(state) = state.upgrade() {
        lock(&state).poll();
        thread::sleep(POLL_INTERVAL);
    }
}

impl State {
    fn poll(&mut self) {
        for (number, feed) in self.feeds.iter_mut().enumerate() {
            if self.failure.is_none()
                && let Err(error) = feed.poll(&mut self.changes)
            {
                self.failure = Some((number, error.to_string()));
            }
        }
        if self.failure.is_some() {
            self.feeds.clear();
        }
    }
}

impl Feed {
    /// Takes all that Redis sends before its reply to a `PING`.
    fn poll(&mut self, changes: &mut Changes) -> Result<()> {
        command("PING").exec(&mut self.connection)?;
        for PushInfo { kind, mut data, .. } in self.pushes.try_iter() {
            match (kind, data.pop()) {
                (PushKind::Invalidate, Some(Value::Nil)) => changes.was_flushed = true,
                (PushKind::Invalidate, Some(keys)) => {
                    parse::<Vec<Key>>(keys)?.into_iter().for_each(|key| changes.add(key));
                }
                _ => {}
            }
            ensure!(changes.bytes <= MAX_BYTES, "its keys change faster than they can be copied");
        }
        Ok(())
    }
}
