//! Limits the resends of refused requests to a share of the requests that are served.

/// So many resends can be saved up, and a thread begins with them.
const SAVED_MAX: u32 = 100;

pub struct RetryBudget {
    percent: u32,
    /// In hundredths of a resend.
    saved: u32,
}

impl RetryBudget {
    pub fn new(percent: u32) -> RetryBudget {
        RetryBudget { percent, saved: 100 * SAVED_MAX }
    }

    pub fn note_served(&mut self) {
        self.saved = (self.saved + self.percent).min(100 * SAVED_MAX);
    }

    pub fn try_spend(&mut self) -> bool {
        self.saved.checked_sub(100).map(|left| self.saved = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spent_budget_allows_its_share_of_what_is_served() {
        let mut budget = RetryBudget::new(10);
        while budget.try_spend() {}
        (0..35).for_each(|_| budget.note_served());
        assert_eq!((0..10).filter(|_| budget.try_spend()).count(), 3);
    }
}
