//! What the clients of an overload run ask for.

use tallyport_model::{
    Blob,
    request::{Label, Request},
    step::{Op, Step, Test},
};

use crate::{
    dice::Dice,
    steps::{add, answered, guard, set},
};

const PLAYERS: usize = 20_000;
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
}

impl Pattern {
    pub const ALL: [Pattern; 6] = [
        Pattern::Cold,
        Pattern::NumberedWithFee,
        Pattern::SharedSums,
        Pattern::TwoNumbered,
        Pattern::Races,
        Pattern::Mixed,
    ];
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
    dice: Dice,
    /// Their names are drawn, so that seeds differ in which of them share a shard.
    hot: [Blob; 4],
    touches: Vec<Touch>,
    made: u64,
}

impl Traffic {
    pub fn new(pattern: Pattern, mut dice: Dice) -> Traffic {
        let hot = [(); 4].map(|()| format!("hot:{:x}", dice.bits()).as_str().into());
        let all = [Touch::Add, Touch::Guarded, Touch::Numbered, Touch::Unequal, Touch::Read];
        Traffic { pattern, hot, touches: dice.mix(&all), dice, made: 0 }
    }

    pub fn next(&mut self) -> Request {
        self.made += 1;
        let player = self.dice.below(PLAYERS);
        if self.pattern == Pattern::Cold && self.dice.chance(0.5) {
            return Request::Read(vec![read(&wallet(player), None)]);
        }
        let mut steps = self.shared_steps();
        steps.extend(spend(&wallet(player)));
        let id = format!("{{{player}}}order-{}", self.made).as_str().into();
        let label = Label { id, fingerprint: self.dice.bits(), memo: Blob::default() };
        Request::Write { steps, label: Some(label) }
    }

    /// A transaction's steps on everything but its own player's wallet.
    fn shared_steps(&mut self) -> Vec<Step> {
        let ([first, second, ..], dice) = (&self.hot, &mut self.dice);
        match self.pattern {
            Pattern::Cold => vec![add(&wallet(dice.below(PLAYERS)), None, 1)],
            Pattern::NumberedWithFee => [numbered(first), vec![add(second, None, 1)]].concat(),
            Pattern::SharedSums => {
                let mut steps = ["a", "b"].map(|field| add(first, Some(field.into()), 1)).to_vec();
                steps.extend(dice.chance(0.02).then(|| read(first, Some("a".into()))));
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
                dice.shuffle(&mut keys);
                let keys = &keys[..=dice.below(3)];
                keys.iter().flat_map(|key| dice.pick(&self.touches).steps(key)).collect()
            }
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

fn read(key: &Blob, field: Option<Blob>) -> Step {
    answered(key, Op::Get { field })
}

fn spend(key: &Blob) -> Vec<Step> {
    vec![guard(key, None, Test::AtLeast(-CREDIT)), add(key, None, -1)]
}

fn numbered(key: &Blob) -> Vec<Step> {
    [spend(key), vec![read(key, None)]].concat()
}
