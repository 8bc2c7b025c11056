//! Whether a node's clients send less when they are made to wait.
//!
//! Players arrive by themselves, so a pause costs them only its length. A program whose callers each await
//! an answer loses throughput instead. No node can tell the two apart by itself, since a caller's next
//! request may go to another. So all nodes make the same trial every two seconds by their wall clocks: for a
//! moment they all pause, and for the next none does. If commands then come faster, the pauses are left out.
//! So they are for a new load, until a trial has shown them harmless.

use std::time::Duration;

use tallyport_model::Timestamp;

const PERIOD: Duration = Duration::from_secs(2);
/// The length of each half of the trial, and of its beginning, in which the clients settle down.
const HALF: Duration = Duration::from_millis(40);
const SETTLING: Duration = Duration::from_millis(8);
/// The weight that the earlier trials keep.
const MEMORY: f64 = 0.7;
/// A trial with fewer commands shows nothing, and one with this many times more or fewer than the last is of a new load.
const LEAST_COMMANDS: f64 = 12.0;
const NEW_LOAD: f64 = 2.5;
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
    /// The commands and the seconds of each half of the latest trial.
    latest: [(f64, f64); 2],
    /// The same for all the trials of this load, of which the earlier count for less.
    halves: [(f64, f64); 2],
    /// The period whose trial was last judged, and the commands in that trial.
    judged: (u64, f64),
    are_unharmed: bool,
}

impl Callers {
    /// Takes the node's count of commands, and says whether its clients may be awaiting their answers.
    pub fn look(&mut self, wall: Timestamp, commands: impl FnOnce() -> u64) -> bool {
        let Some((half, since)) = place(wall) else {
            let period = wall.0 / PERIOD.as_nanos() as u64;
            if std::mem::replace(&mut self.judged.0, period) != period {
                self.judge();
            }
            return !self.are_unharmed;
        };
        let look = (since >= SETTLING).then(|| (half, Duration::from_nanos(wall.0), commands()));
        if let Some((before, now)) = std::mem::replace(&mut self.last, look).zip(look)
            && before.0 == half
            && (before.1..before.1 + HALF).contains(&now.1)
        {
            self.latest[half].0 += (now.2 - before.2) as f64;
            self.latest[half].1 += (now.1 - before.1).as_secs_f64();
        }
        !self.are_unharmed
    }

    fn judge(&mut self) {
        let latest = std::mem::take(&mut self.latest);
        // A node that stood still through a half has learned nothing, but an idle one has lost its load.
        if (latest[0].1 == 0.0) != (latest[1].1 == 0.0) {
            return;
        }
        let commands = latest[0].0 + latest[1].0;
        let change = commands / std::mem::replace(&mut self.judged.1, commands);
        if commands < LEAST_COMMANDS || !(1.0 / NEW_LOAD..NEW_LOAD).contains(&change) {
            (self.halves, self.are_unharmed) = Default::default();
        }
        if commands >= LEAST_COMMANDS {
            for (sum, latest) in self.halves.iter_mut().zip(latest) {
                *sum = (sum.0 * MEMORY + latest.0, sum.1 * MEMORY + latest.1);
            }
            let [paused, free] = self.halves.map(|(commands, time)| (commands.max(1.0), time));
            let ratio = (free.0 / free.1) / (paused.0 / paused.1);
            let deviations = (ratio - 1.0) / (1.0 / paused.0 + 1.0 / free.0).sqrt();
            let least = EVIDENCE[usize::from(!self.are_unharmed)];
            self.are_unharmed = ratio < least.0 || deviations < least.1;
        }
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
        assert!(share_unpaused(callers, [3000.0, 3000.0], 200) < 0.05);
        assert!(share_unpaused(callers, [4000.0, 6000.0], 40) > 0.85);
        assert!(share_unpaused(callers, [6000.0, 6000.0], 60) < 0.3);
        assert!(share_unpaused(callers, [0.0, 0.0], 4) > 0.9);
        assert!(share_unpaused(callers, [800.0, 1700.0], 20) > 0.99);
    }
}
