//! Clusters that `46479ff47` stopped for good, by acknowledging a commit that no leader could apply.
//!
//! `tests/stored/write_wrecks.py` made the archive, and says what each holds.

use super::fixture::{Fixture, expect_replies};

#[test]
fn a_cluster_that_a_commit_has_stopped_opens_and_serves_all_that_it_acknowledged() {
    for wreck in ["late_rows", "late_work", "long_tails"] {
        let mut fixture = Fixture::unpack("46479ff47-wrecks", wreck);
        // The second start finds that commit in the log.
        for node in [1, 2] {
            fixture.start();
            expect_replies(&mut fixture.admin(node), &fixture.answers[wreck]);
            fixture.kill();
        }
    }
}
