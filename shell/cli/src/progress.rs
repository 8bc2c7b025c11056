//! Says what a slow command is waiting for: a spinner on a terminal, and otherwise plain lines.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish};

/// Plain lines come no faster than this, so a quick command prints none.
const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub struct Progress {
    spinner: ProgressBar,
    last_line: (Instant, String),
}

impl Progress {
    pub fn new() -> Progress {
        let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
        Progress { spinner, last_line: (Instant::now(), String::new()) }
    }

    /// For a step that is usually quick, and comes again and again.
    pub fn show_if_slow(&mut self, what: String) {
        if self.spinner.elapsed() >= LINE_INTERVAL {
            self.show(what);
        }
    }

    /// Hides the spinner while `print` writes a line that is to stay.
    pub fn suspend(&self, print: impl FnOnce()) {
        self.spinner.suspend(print);
    }

    pub fn show(&mut self, what: String) {
        if !self.spinner.is_hidden() {
            self.spinner.set_message(what);
            self.spinner.tick();
        } else if self.last_line.0.elapsed() >= LINE_INTERVAL && self.last_line.1 != what {
            println!("... {what}");
            self.last_line = (Instant::now(), what);
        }
    }
}
