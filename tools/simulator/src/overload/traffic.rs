//! What the clients of an overload run ask for.

use std::time::Duration;

use tallyport_model::{
    Blob,
    request::{IdempotencyKey, Request},
    step::{Op, Step, Test},
};

use crate::{
    rng::{SeededRng, millis},
    steps::{add, answered, guard, set},
};

const PLAYERS: usize = 20_000;
const STOCKS: usize = 200;
const RACERS: u64 = 200;
/// Counters start at zero and are never loaded, so every guard allows this much debt.
const CREDIT: i64 = 1 << 40;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pattern {
    /// Payments between random players, and a read for each.
    Cold,
    /// Every purchase takes a numbered unit of one stock, and pays a fee to one account.
    NumberedWithFee,
    /// Every transaction adds to two fields of one hash, and 2% also read one of the sums.
    SharedSums,
    /// Every purchase takes a numbered unit from each of two stocks.
    TwoNumbered,
    /// Each key is raced for by 200 clients, who all write two shared keys as well.
    Races,
    /// Each transaction does something random to each of up to three of four hot keys.
    Mixed,
    /// Every purchase takes a numbered unit of one of 200 stocks, of which a few get most of the
    /// demand, and pays a fee to one account.
    Drop,
    /// Every purchase takes a numbered unit from each of two of those stocks.
    Bundle,
    /// Trades among three random players, and five reads for each. No seed draws it.
    Peak,
}

impl Pattern {
    pub const ALL: [Pattern; 8] = [
        Pattern::Cold,
        Pattern::NumberedWithFee,
        Pattern::SharedSums,
        Pattern::TwoNumbered,
        Pattern::Races,
        Pattern::Mixed,
        Pattern::Drop,
        Pattern::Bundle,
    ];

    /// The least capacity, in requests a second on the usual cores, that any seed may show. Without
    /// it, a change that made a pattern slow would only make its surges easier to bear.
    ///
    /// Each is about three quarters of the least that 288 seeds showed at `68ee86e`. Locks are held
    /// for round trips, so the floor is lower where packets take more than a millisecond.
    pub fn floor(self, latency: Duration) -> f64 {
        let (near, far) = match self {
            Pattern::Cold | Pattern::Peak => (15_000, 13_000),
            Pattern::NumberedWithFee => (3_900, 3_900),
            Pattern::SharedSums => (4_900, 2_500),
            Pattern::TwoNumbered => (3_000, 2_300),
            Pattern::Races => (2_800, 1_000),
            Pattern::Mixed => (230, 90),
            Pattern::Drop => (5_600, 5_400),
            Pattern::Bundle => (2_700, 1_500),
        };
        f64::from(if latency > millis(1) { far } else { near })
    }
}

/// What a transaction of [`Pattern::Mixed`] does to a hot key.
#[derive(Clone, Copy)]
enum Touch {
    Add,
    Guarded,
    Numbered,
    Unequal,
    Read,
}

pub struct Traffic {
    pattern: Pattern,
    rng: SeededRng,
    /// Their names are drawn, so that seeds differ in which of them share a shard.
    hot: [Blob; 4],
    touches: Vec<Touch>,
    /// How many requests have been made, and how many of them were the pattern's.
    serial: u64,
    made: u64,
}

impl Traffic {
    pub fn new(pattern: Pattern, mut rng: SeededRng) -> Traffic {
        let hot = [(); 4].map(|()| format!("hot:{:x}", rng.bits()).as_str().into());
        let all = [Touch::Add, Touch::Guarded, Touch::Numbered, Touch::Unequal, Touch::Read];
        Traffic { pattern, hot, touches: rng.mix(&all), rng, serial: 0, made: 0 }
    }

    pub fn next(&mut self) -> Request {
        self.made += 1;
        self.request(self.pattern, 0)
    }

    /// Bystanders are other players than the pattern's, and their traffic is cold.
    pub fn next_of_bystander(&mut self) -> Request {
        self.request(Pattern::Cold, PLAYERS)
    }

    fn request(&mut self, pattern: Pattern, first_player: usize) -> Request {
        self.serial += 1;
        let players = if pattern == Pattern::Peak { 50 * PLAYERS } else { PLAYERS };
        let player = first_player + self.rng.below(players);
        if pattern == Pattern::Cold && self.rng.chance(0.5)
            || pattern == Pattern::Peak && self.rng.below(6) > 0
        {
            return Request::Read([read(&wallet(player), None)].into());
        }
        let mut steps = self.shared_steps(pattern, first_player);
        steps.extend(spend(&wallet(player)));
        let id = format!("{{{player}}}order-{}", self.serial).as_str().into();
        let idempotency_key =
            IdempotencyKey { id, fingerprint: self.rng.bits(), memo: Blob::default() };
        Request::Write { steps: steps.into(), idempotency_key: Some(idempotency_key) }
    }

    /// A transaction's steps on everything but its own player's wallet.
    fn shared_steps(&mut self, pattern: Pattern, first_player: usize) -> Vec<Step> {
        let ([first, second, ..], rng) = (&self.hot, &mut self.rng);
        match pattern {
            Pattern::Cold => vec![add(&wallet(first_player + rng.below(PLAYERS)), None, 1)],
            Pattern::Peak => {
                [(); 2].map(|()| add(&wallet(rng.below(50 * PLAYERS)), None, 1)).to_vec()
            }
            Pattern::NumberedWithFee => [numbered(first), vec![add(second, None, 1)]].concat(),
            Pattern::SharedSums => {
                let mut steps = ["a", "b"].map(|field| add(first, Some(field.into()), 1)).to_vec();
                steps.extend(rng.chance(0.02).then(|| read(first, Some("a".into()))));
                steps
            }
            Pattern::TwoNumbered => [numbered(first), numbered(second)].concat(),
            Pattern::Races => {
                let prize = Blob::from(format!("prize:{}", self.made / RACERS).as_str());
                let claims = [&prize, first, second].map(|key| set(key, None, "mine".into()));
                [guard(&prize, None, Test::Absent)].into_iter().chain(claims).collect()
            }
            Pattern::Mixed => {
                let mut keys = self.hot.clone();
                rng.shuffle(&mut keys);
                let keys = &keys[..=rng.below(3)];
                keys.iter().flat_map(|key| rng.pick(&self.touches).steps(key)).collect()
            }
            Pattern::Drop => [numbered(&stock(first, rng)), vec![add(second, None, 1)]].concat(),
            Pattern::Bundle => [(); 2].map(|()| numbered(&stock(first, rng))).concat(),
        }
    }
}

impl Touch {
    fn steps(self, key: &Blob) -> Vec<Step> {
        match self {
            Touch::Add => vec![add(key, None, 1)],
            Touch::Guarded => spend(key),
            Touch::Numbered => numbered(key),
            Touch::Unequal => vec![guard(key, None, Test::NotEqual("closed".into()))],
            Touch::Read => vec![read(key, None)],
        }
    }
}

fn wallet(player: usize) -> Blob {
    format!("wallet:{{{player}}}").as_str().into()
}

/// Draws a stock by Zipf's law: the one of rank `n` is wanted `n` times less often than the first.
fn stock(prefix: &Blob, rng: &mut SeededRng) -> Blob {
    loop {
        let rank = 1 + rng.below(STOCKS);
        if rng.below(rank) == 0 {
            return format!("{}:{rank}", String::from_utf8_lossy(prefix)).as_str().into();
        }
    }
}

fn read(key: &Blob, field: Option<Blob>) -> Step {
    answered(key, Op::Get { field })
}

fn spend(key: &Blob) -> Vec<Step> {
    vec![guard(key, None, Test::AtLeast(-CREDIT)), add(key, None, -1)]
}

fn numbered(key: &Blob) -> Vec<Step> {
    [spend(key), vec![read(key, None)]].concat()
}
