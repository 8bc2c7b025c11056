//! The highest value that has been noted at or below any position, in bounded memory.

use std::collections::VecDeque;

use crate::limits::census::MAX_STAIRS;

/// Both the positions and the values rise, since a pair is dropped once another has a position that is no higher
/// and a value that is no lower. When there are too many, the lowest two are merged, which can only raise an answer.
#[derive(Default)]
pub struct Staircase<Position, Value>(VecDeque<(Position, Value)>);

impl<Position: Ord + Copy, Value: Ord + Copy> Staircase<Position, Value> {
    pub fn note(&mut self, position: Position, value: Value) {
        if self.highest(position) >= Some(value) {
            return;
        }
        let first = self.0.partition_point(|it| it.0 < position);
        let end = self.0.partition_point(|it| it.1 <= value);
        self.0.drain(first..end);
        self.0.insert(first, (position, value));
        if self.0.len() > MAX_STAIRS.get()
            && let Some((lowest, _)) = self.0.pop_front()
        {
            self.0[0].0 = lowest;
        }
    }

    pub fn highest(&self, position: Position) -> Option<Value> {
        let place = self.0.partition_point(|it| it.0 <= position).checked_sub(1)?;
        Some(self.0[place].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_highest_value_is_exact_until_stairs_are_merged_and_is_never_too_low() {
        let (mut stairs, mut all) = (Staircase::default(), Vec::new());
        for nth in 0..5000 {
            let (position, value) = (nth + nth * 7 % 5, nth + nth * 5 % 3);
            stairs.note(position, value);
            all.push((position, value));
            let exact = |position| all.iter().filter(|it| it.0 <= position).map(|it| it.1).max();
            assert_eq!(stairs.highest(nth - 1), exact(nth - 1));
            assert!(stairs.highest(nth / 8) >= exact(nth / 8));
        }
        assert_eq!(stairs.0.len(), MAX_STAIRS.get());
    }
}
