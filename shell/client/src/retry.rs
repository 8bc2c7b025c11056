//! When a request may be sent again: exponential back-off with jitter, and a retry budget.
//!
//! Back-off slows one caller down. It does not limit what many callers resend between them, and
//! that is what keeps an overloaded cluster overloaded. The budget is a token bucket that they share.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

const BACKOFF_MIN: Duration = Duration::from_millis(5);
const BACKOFF_MAX: Duration = Duration::from_millis(500);

const TOKENS_MAX: f64 = 100.0;
/// This trickle lets callers find out that a cluster which answered nothing has come back.
const TOKENS_PER_SECOND: f64 = 10.0;
const TOKENS_PER_ANSWER: f64 = 0.2;

/// The pauses between the tries of one request.
pub(crate) struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Backoff {
        Backoff(BACKOFF_MIN)
    }

    /// Each pause is random, so that callers who failed together do not come back together.
    pub fn next_pause(&mut self) -> Duration {
        let pause = self.0.mul_f64(rand::random_range(0.5..=1.0));
        self.0 = BACKOFF_MAX.min(self.0 * 2);
        pause
    }
}

/// Limits the resends of all the clients that share it. Its clones are the same budget.
///
/// A resend takes a token, and waits if there is none. A first copy never waits. After a burst of
/// 100, resends that come to nothing are held to 10 a second, plus one for every five final answers.
#[derive(Clone)]
pub struct RetryBudget(Arc<Mutex<Bucket>>);

struct Bucket {
    tokens: f64,
    filled_at: Instant,
}

impl Default for RetryBudget {
    fn default() -> RetryBudget {
        RetryBudget(Arc::new(Mutex::new(Bucket { tokens: TOKENS_MAX, filled_at: Instant::now() })))
    }
}

impl RetryBudget {
    /// Takes a token for one resend, if there is one.
    pub(crate) fn withdraw(&self, now: Instant) -> bool {
        let mut bucket = self.0.lock().expect("no holder panics");
        let elapsed = now.saturating_duration_since(bucket.filled_at);
        bucket.filled_at += elapsed;
        bucket.add(elapsed.as_secs_f64() * TOKENS_PER_SECOND);
        let granted = bucket.tokens >= 1.0;
        bucket.tokens -= f64::from(u8::from(granted));
        granted
    }

    /// Notes a final answer. A resend that got one has its token back, so when a cluster recovers,
    /// each caller that gets through lets the next one go.
    pub(crate) fn deposit(&self, was_resent: bool) {
        let refund = f64::from(u8::from(was_resent));
        self.0.lock().expect("no holder panics").add(TOKENS_PER_ANSWER + refund);
    }
}

impl Bucket {
    fn add(&mut self, tokens: f64) {
        self.tokens = TOKENS_MAX.min(self.tokens + tokens);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_budget_is_refilled_by_time_and_by_answers() {
        let (budget, now) = (RetryBudget::default(), Instant::now());
        let drain = |at| (0..1000).filter(|_| budget.withdraw(at)).count();
        assert_eq!(drain(now), 100);
        let later = now + Duration::from_secs(2);
        assert_eq!(drain(later), 20);
        (0..51).for_each(|_| budget.deposit(false));
        assert_eq!(drain(later), 10);
        budget.deposit(true);
        assert_eq!(drain(later), 1);
        assert_eq!(drain(later + Duration::from_secs(3600)), 100);
    }

    #[test]
    fn pauses_grow_to_a_limit_and_differ() {
        let mut backoff = Backoff::new();
        let pauses: Vec<Duration> = (0..20).map(|_| backoff.next_pause()).collect();
        assert!(pauses[0] <= BACKOFF_MIN);
        assert!(pauses[10..].iter().all(|pause| (BACKOFF_MAX / 2..=BACKOFF_MAX).contains(pause)));
        assert!(pauses[10..].iter().any(|&pause| pause != pauses[10]));
    }
}
