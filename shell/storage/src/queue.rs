//! A blocking queue for the threads that requests wait for. It needs no limit: see [`tallyport_model::disk`].
//!
//! The usual channels yield the processor a few times before they sleep. A thread that has yielded
//! cannot be woken, and so sits out another's whole time slice while its work waits.

use std::{
    collections::VecDeque,
    sync::{Arc, Condvar, Mutex, MutexGuard},
};

pub(crate) struct Queue<T> {
    state: Mutex<State<T>>,
    ready: Condvar,
}

struct State<T> {
    jobs: VecDeque<T>,
    sleepers: usize,
    closed: bool,
}

/// The end at which jobs are added. Dropping it closes the queue.
pub(crate) struct Producer<T>(Arc<Queue<T>>);

pub(crate) fn new<T>() -> (Producer<T>, Arc<Queue<T>>) {
    let state = State { jobs: VecDeque::new(), sleepers: 0, closed: false };
    let queue = Arc::new(Queue { state: Mutex::new(state), ready: Condvar::new() });
    (Producer(queue.clone()), queue)
}

impl<T> Producer<T> {
    pub fn push(&self, job: T) {
        self.push_all([job]);
    }

    /// Takes the lock once, so that no thread that is woken finds it held for the next job.
    pub fn push_all(&self, jobs: impl IntoIterator<Item = T>) {
        let mut state = self.0.lock();
        let before = state.jobs.len();
        state.jobs.extend(jobs);
        let wanted = state.jobs.len().min(state.sleepers).saturating_sub(before);
        let is_everyone = wanted > 1 && wanted == state.sleepers;
        drop(state);
        match is_everyone {
            true => self.0.ready.notify_all(),
            false => (0..wanted).for_each(|_| self.0.ready.notify_one()),
        }
    }
}

impl<T> Drop for Producer<T> {
    fn drop(&mut self) {
        self.0.lock().closed = true;
        self.0.ready.notify_all();
    }
}

impl<T> Queue<T> {
    /// Waits for a job, unless the queue is closed and empty.
    pub fn pop(&self) -> Option<T> {
        let mut state = self.lock();
        while state.jobs.is_empty() && !state.closed {
            state.sleepers += 1;
            state = self.ready.wait(state).expect("not poisoned");
            state.sleepers -= 1;
        }
        state.jobs.pop_front()
    }

    pub fn is_closed(&self) -> bool {
        self.lock().closed
    }

    pub fn try_pop(&self) -> Option<T> {
        self.lock().jobs.pop_front()
    }

    /// Takes the oldest jobs, without waiting for any.
    pub fn take_at_most(&self, count: usize) -> Vec<T> {
        let jobs = &mut self.lock().jobs;
        jobs.drain(..count.min(jobs.len())).collect()
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("not poisoned")
    }
}
