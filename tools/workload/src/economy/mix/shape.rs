//! The shape of `mix`'s traffic. The seed draws every part of it, and an option pins one part
//! without changing what is drawn for the others.

use std::{fmt, str::FromStr};

use clap::{ValueEnum, value_parser};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

/// What a transaction does to one hot key or field.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Adds to the counter without looking, so that many can share it.
    Add,
    /// Adds to the counter, guarded by `GE`.
    Guarded,
    /// Adds to the counter and reads back the sum, which needs it exclusively.
    Numbered,
    /// Adds to the counter if it still equals the value last seen, which it seldom does.
    Compare,
    /// Guards the counter with an `NE` that is always true, and writes nothing to it.
    Unequal,
    /// Overwrites the value that is stored beside the counter.
    Set,
    /// Reads the counter.
    Read,
}

/// How often each step is chosen, such as `add=98,numbered=2`.
#[derive(Clone, Debug)]
pub struct Weights(Vec<(Step, u16)>);

#[derive(clap::Args, Debug)]
pub struct MixOptions {
    /// Hot counters that are plain keys
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(..=8))]
    hot_keys: Option<u32>,
    /// Hot counters that are fields, four to a hash
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(..=8))]
    hot_fields: Option<u32>,
    /// The share of transactions that use hot counters
    #[arg(long, help_heading = HEADING, value_name = "PERCENT", value_parser = value_parser!(u32).range(..=100))]
    hot_share: Option<u32>,
    /// How many hot counters each of those uses
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(1..=4))]
    touches: Option<u32>,
    /// What is done to each, by weight: add, guarded, numbered, compare, unequal, set and read
    #[arg(long, help_heading = HEADING, value_name = "STEP=WEIGHT,...")]
    steps: Option<Weights>,
    /// The most players in a transaction
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(1..=8))]
    width: Option<u32>,
    /// The share of transactions that race for a key that only one of them can win
    #[arg(long, help_heading = HEADING, value_name = "PERCENT", value_parser = value_parser!(u32).range(..=100))]
    race_share: Option<u32>,
    /// How many enter each race
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    racers: Option<u32>,
    /// Reads outside transactions, for each transaction
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(..=100))]
    reads: Option<u32>,
    /// The share of those that read hot counters
    #[arg(long, help_heading = HEADING, value_name = "PERCENT", value_parser = value_parser!(u32).range(..=100))]
    hot_read_share: Option<u32>,
    /// How many requests arrive at the same instant
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = value_parser!(u32).range(1..=100_000))]
    burst: Option<u32>,
    /// Transactions a second, and as many reads, on cold keys and connections of their own
    #[arg(long, help_heading = HEADING, value_name = "RATE", default_value_t = 200)]
    bystanders: u32,
}

const HEADING: &str = "Mix (drawn from the seed, unless given)";

pub struct Shape {
    pub hot_keys: u32,
    pub hot_fields: u32,
    /// Decides which of the loaded counters are the hot ones, and so which shards they share.
    pub offset: u32,
    pub hot_share: u32,
    pub touches: u32,
    pub steps: Weights,
    pub width: u32,
    pub race_share: u32,
    pub racers: u32,
    pub reads: u32,
    pub hot_read_share: u32,
    pub burst: u32,
    pub bystanders: u32,
}

impl Shape {
    pub fn draw(seed: u64, pinned: &MixOptions) -> Shape {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (offset, steps) = (rng.random_range(0..1 << 16), Weights::draw(&mut rng));
        let mut pick = |pinned: Option<u32>, choices: &[u32]| {
            pinned.unwrap_or(*choices.choose(&mut rng).expect("there are choices"))
        };
        Shape {
            hot_keys: pick(pinned.hot_keys, &[0, 0, 1, 1, 2, 3, 8]),
            hot_fields: pick(pinned.hot_fields, &[0, 0, 0, 1, 2, 6]),
            offset,
            hot_share: pick(pinned.hot_share, &[5, 30, 100, 100]),
            touches: pick(pinned.touches, &[1, 1, 2, 2, 3, 4]),
            steps: pinned.steps.clone().unwrap_or(steps),
            width: pick(pinned.width, &[1, 2, 2, 4, 8]),
            race_share: pick(pinned.race_share, &[0, 0, 0, 0, 5, 50, 100]),
            racers: pick(pinned.racers, &[2, 20, 200, 2000]),
            reads: pick(pinned.reads, &[0, 0, 1, 5]),
            hot_read_share: pick(pinned.hot_read_share, &[0, 10, 100]),
            burst: pick(pinned.burst, &[1, 1, 1, 20, 200]),
            bystanders: pinned.bystanders,
        }
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let numbers = [
            ("hot-keys", self.hot_keys),
            ("hot-fields", self.hot_fields),
            ("hot-share", self.hot_share),
            ("touches", self.touches),
            ("width", self.width),
            ("race-share", self.race_share),
            ("racers", self.racers),
            ("reads", self.reads),
            ("hot-read-share", self.hot_read_share),
            ("burst", self.burst),
        ];
        numbers.iter().try_for_each(|(option, number)| write!(f, "--{option} {number} "))?;
        write!(f, "--steps {}", self.steps)
    }
}

impl Weights {
    /// One step is common, and each of the others is absent, rare or common. A few exclusive steps
    /// among many shared ones are harder on a lock table than either kind alone.
    fn draw(rng: &mut SmallRng) -> Weights {
        let steps = Step::value_variants();
        let main = match rng.random() {
            true => *[Step::Add, Step::Guarded].choose(rng).expect("there are two"),
            false => *steps.choose(rng).expect("there are steps"),
        };
        let mut weight = |step| match step == main {
            true => 100,
            false => *[0, 0, 0, 0, 1, 5, 50].choose(rng).expect("there are choices"),
        };
        let weights = steps.iter().map(|&step| (step, weight(step)));
        Weights(weights.filter(|&(_, weight)| weight > 0).collect())
    }

    pub fn choose(&self, rng: &mut SmallRng) -> Step {
        let chosen = self.0.choose_weighted(rng, |&(_, weight)| u32::from(weight));
        chosen.expect("some weight is positive").0
    }
}

impl FromStr for Weights {
    type Err = String;

    fn from_str(text: &str) -> Result<Weights, String> {
        let parse = |part: &str| {
            let (step, weight) = part.split_once('=').unwrap_or((part, "1"));
            let weight = weight.parse().ok().filter(|&weight| weight > 0);
            Ok((Step::from_str(step, false)?, weight.ok_or("a weight is from 1 to 65535")?))
        };
        text.split(',').map(parse).collect::<Result<_, String>>().map(Weights)
    }
}

impl fmt::Display for Weights {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for (nth, (step, weight)) in self.0.iter().enumerate() {
            let step = step.to_possible_value().expect("no step is skipped");
            write!(f, "{}{}={weight}", if nth == 0 { "" } else { "," }, step.get_name())?;
        }
        Ok(())
    }
}
