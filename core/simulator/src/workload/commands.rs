//! Redis commands that must read before they can say what they write. These go through a real
//! session, alone or in a block with the plain writes that they depend on.

use tallyport_model::Blob;

use super::Workload;
use crate::history::Command;

impl Workload {
    /// The commands of a client that speaks Redis, if the next client is one. Several make a block.
    pub fn commands(&mut self) -> Option<Vec<Command>> {
        if !self.dice.chance(self.command_share) {
            return None;
        }
        let is_large = self.dice.chance(self.large_share / 4.0);
        let keys = [(); 3].map(|()| match self.dice.below(2) {
            _ if is_large => self.large_key(),
            0 => self.owned("guild"),
            _ => self.fleeting_key(),
        });
        let count = self.dice.pick(&[1, 1, 2, 4]);
        Some((0..count).map(|_| self.command(keys.clone())).collect())
    }

    fn command(&mut self, mut keys: [Blob; 3]) -> Command {
        self.dice.shuffle(&mut keys);
        let ([a, b, c], member, value) = (keys, self.member(), self.fresh_value());
        let store = self.dice.pick(&["SUNIONSTORE", "SINTERSTORE", "SDIFFSTORE"]);
        let (name, arguments) = match self.dice.below(14) {
            0 | 1 => ("RENAME", vec![a, b]),
            2 => ("RENAMENX", vec![a, b]),
            3 if a != b => ("COPY", vec![a, b]),
            4 if a != b => ("COPY", vec![a, b, "REPLACE".into()]),
            3..=6 => ("SMOVE", vec![a, b, member]),
            7 => ("MSETNX", vec![a, value.clone(), b, value]),
            8 | 9 => (store, vec![a, b, c]),
            10 => ("DEL", vec![a]),
            11 => ("HSET", vec![a, member, value]),
            _ => ("SADD", vec![a, member]),
        };
        Command { name, arguments }
    }
}
