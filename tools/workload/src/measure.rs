//! What a run saw, second by second, and the report that is drawn from it.

mod report;
mod round_trip;
mod second;
mod usage;

pub use report::{Budget, Run, merge};
pub use round_trip::time_round_trips;
pub use second::Second;
pub use usage::Usage;
