//! Whether a node's clients send less when they are made to wait.
//!
//! Players arrive by themselves, so a pause costs them only its length. A program whose callers each await
//! an answer loses throughput instead. No node can tell the two apart by itself, since a caller's next
//! request may go to another. So all nodes make the same trial once a second by their wall clocks: for a
//! moment they all pause, and for the next none does. If commands then come faster, the pauses are left out.

use std::time::Duration;

use tallyport_model::Timestamp;

const PERIOD: Duration = Duration::from_secs(1);
/// The length of each half of the trial, and of its beginning, in which the clients settle down.
const HALF: Duration = Duration::from_millis(40);
const SETTLING: Duration = Duration::from_millis(8);
/// The weight that the earlier trials keep.
const MEMORY: f64 = 0.7;
/// Commands must come so much faster, and that must be so many standard deviations. The second pair is
/// enough to go on without pauses.
const EVIDENCE: [(f64, f64); 2] = [(1.15, 3.0), (1.08, 1.5)];

/// Whether every node pauses at this time, if it is one of a trial.
pub fn trial_at(wall: Timestamp) -> Option<bool> {
    place(wall).map(|(half, _)| half == 0)
}

/// The half of the trial, and how far it has got.
fn place(wall: Timestamp) -> Option<(usize, Duration)> {
    let (since, half) = (wall.0 % PERIOD.as_nanos() as u64, HALF.as_nanos() as u64);
    (since < 2 * half).then(|| ((since / half) as usize, Duration::from_nanos(since % half)))
}

#[derive(Default)]
pub struct Callers {
    /// The last look, if it was in a half that had settled: that half, the time and the count of commands.
    last: Option<(usize, Duration, u64)>,
    /// The commands and the seconds of each half, of which earlier trials count for less.
    halves: [(f64, f64); 2],
    is_undecided: bool,
    do_wait: bool,
}

impl Callers {
    /// Takes the node's count of commands, and says whether its clients await their answers.
    pub fn look(&mut self, wall: Timestamp, commands: impl FnOnce() -> u64) -> bool {
        let Some((half, since)) = place(wall) else {
            self.last = None;
            if std::mem::take(&mut self.is_undecided) {
                self.decide();
            }
            return self.do_wait;
        };
        let look = (since >= SETTLING).then(|| (half, Duration::from_nanos(wall.0), commands()));
        if let Some((before, now)) = std::mem::replace(&mut self.last, look).zip(look)
            && before.0 == half
            && (before.1..before.1 + HALF).contains(&now.1)
        {
            self.halves[half].0 += (now.2 - before.2) as f64;
            self.halves[half].1 += (now.1 - before.1).as_secs_f64();
            self.is_undecided = true;
        }
        self.do_wait
    }

    fn decide(&mut self) {
        let [paused, free] = self.halves;
        let ratio = (free.0 * paused.1) / (paused.0 * free.1);
        let deviations = (ratio - 1.0) / (1.0 / paused.0 + 1.0 / free.0).sqrt();
        let least = EVIDENCE[usize::from(self.do_wait)];
        self.do_wait = ratio >= least.0 && deviations >= least.1;
        self.halves = self.halves.map(|(commands, time)| (commands * MEMORY, time * MEMORY));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of the time without pauses, if so many commands a second come at random with them and without.
    fn share_unpaused(callers: &mut Callers, rates: [f64; 2], seconds: u64) -> f64 {
        let (mut random, mut commands, mut pauses) = (fastrand::Rng::with_seed(1), 0, true);
        let unpaused = (0..seconds * 1000).filter(|&millis| {
            let wall = Timestamp(0) + Duration::from_millis(millis);
            let rate = rates[usize::from(!trial_at(wall).unwrap_or(pauses))];
            commands += (0..100).filter(|_| random.f64() < rate / 100_000.0).count() as u64;
            pauses = !callers.look(wall, || commands);
            !pauses
        });
        unpaused.count() as f64 / (seconds * 1000) as f64
    }

    #[test]
    fn pauses_are_left_out_only_while_they_cost_the_clients_throughput() {
        let callers = &mut Callers::default();
        assert!(share_unpaused(callers, [3000.0, 3000.0], 100) < 0.05);
        assert!(share_unpaused(callers, [6000.0, 9000.0], 20) > 0.85);
        assert!(share_unpaused(callers, [9000.0, 9000.0], 20) < 0.3);
    }
}
