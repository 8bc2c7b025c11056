//! Which accounts the traffic goes to.

use rand::{Rng, rngs::SmallRng};
use rand_distr::Zipf;
use smallvec::SmallVec;
use tallyport_model::Slot;

use crate::tag::Tag;

/// Draws accounts of one family by Zipf's law, over scrambled numbers.
pub struct Popularity {
    family: u8,
    count: u32,
    ranks: Zipf<f64>,
    /// The accounts that share half of all draws evenly, if any do.
    crowd: Vec<Tag>,
}

impl Popularity {
    pub fn new(family: u8, count: u32, exponent: f64) -> Popularity {
        let ranks = Zipf::new(f64::from(count), exponent).expect("a positive count and exponent");
        Popularity { family, count, ranks, crowd: Vec::new() }
    }

    /// Gives half of all draws to the accounts in the first so many slots.
    pub fn with_crowd(self, slots: Option<u16>) -> Popularity {
        let Some(slots) = slots else { return self };
        let is_in_crowd = |account: &Tag| Slot::of(&account.braced()) < Slot(slots);
        let crowd = Tag::all(self.family, self.count).filter(is_in_crowd).collect();
        Popularity { crowd, ..self }
    }

    pub fn draw(&self, rng: &mut SmallRng) -> Tag {
        if !self.crowd.is_empty() && rng.random() {
            return self.crowd[rng.random_range(0..self.crowd.len())];
        }
        self.ranked(rng.sample(self.ranks) as u64)
    }

    pub fn draw_distinct(&self, count: usize, rng: &mut SmallRng) -> SmallVec<[Tag; 8]> {
        let mut drawn = SmallVec::new();
        while drawn.len() < count {
            let account = self.draw(rng);
            if !drawn.contains(&account) {
                drawn.push(account);
            }
        }
        drawn
    }

    pub fn hottest(&self) -> Tag {
        self.ranked(1)
    }

    fn ranked(&self, rank: u64) -> Tag {
        // A prime above any count, so no two ranks get the same number.
        const SCRAMBLER: u64 = 2_654_435_761;
        Tag::new(self.family, (rank * SCRAMBLER % u64::from(self.count)) as u32)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_top_product_of_200_gets_17_percent() {
        let (products, mut rng) = (Popularity::new(b'k', 200, 1.0), SmallRng::seed_from_u64(1));
        let mut draws = [0; 200];
        (0..50_000).for_each(|_| draws[products.draw(&mut rng).number as usize] += 1);
        assert!((8_200..8_800).contains(&draws[products.hottest().number as usize]));
        assert!(draws.iter().all(|&count| count > 0));
    }

    #[test]
    fn a_crowd_gets_half_of_the_draws_and_its_share_of_the_rest() {
        let players = Popularity::new(b'p', 20_000, 0.6).with_crowd(Some(1024));
        let mut rng = SmallRng::seed_from_u64(1);
        let drawn = (0..10_000).map(|_| Slot::of(&players.draw(&mut rng).wallet()));
        assert!((5_100..5_500).contains(&drawn.filter(|&slot| slot < Slot(1024)).count()));
    }
}
