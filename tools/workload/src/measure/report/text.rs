//! A report, for people.

use std::fmt;

use indicatif::HumanBytes;

use super::{Budget, Cost, Counts, Report, Spread, Window};

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "p50 {:.1}, p99 {:.1}, max {:.0} ms", self.p50, self.p99, self.max)
    }
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Report { run, counts, worst_window: worst, .. } = self;
        let pace = match run.offered_per_second {
            Some(rate) => format!("{rate} a second offered"),
            None => format!("{} workers in a closed loop", run.workers.unwrap_or(0)),
        };
        writeln!(f, "\n{} for {} s, {pace}", run.workload, run.seconds.len())?;
        for setup in &run.setups {
            writeln!(f, "generator     {setup}")?;
        }
        writeln!(
            f,
            "transactions  {} committed, {} aborted by a guard; {}",
            counts.committed, counts.aborted, self.transaction_ms
        )?;
        if counts.reads > 0 {
            writeln!(f, "reads         {:.0} a second; {}", self.reads_per_second, self.read_ms)?;
        }
        if let Some(round_trip) = &self.round_trip_ms {
            let Budget { transaction_p99_ms, read_p99_ms } = self.budget;
            let fixed = if self.within_fixed_budget { "met" } else { "missed" };
            writeln!(f, "round trip    {round_trip}")?;
            writeln!(
                f,
                "budget        p99 {transaction_p99_ms:.1} ms, read p99 {read_p99_ms:.1} ms; the fixed budget was {fixed}"
            )?;
        }
        let Counts { errors, gave_up, refused, unsent, slow, resends, conflicts, .. } = counts;
        write!(f, "failures      {errors} errors, {gave_up} given up, {slow} over 2 s")?;
        match refused + unsent {
            0 => writeln!(f)?,
            _ => writeln!(f, ", {refused} dropped when refused, {unsent} dropped unsent")?,
        }
        if let Some(error) = &self.first_error {
            writeln!(f, "first error   {error}")?;
        }
        writeln!(f, "repeats       {resends} resends, {conflicts} conflicts")?;
        if self.overloaded.replies > 0 {
            writeln!(f, "{}", self.overloaded)?;
        }
        self.surge.iter().try_for_each(|surge| writeln!(f, "{surge}"))?;
        self.persistent.iter().try_for_each(|persistent| writeln!(f, "{persistent}"))?;
        self.bystanders.iter().try_for_each(|bystanders| writeln!(f, "{bystanders}"))?;
        let Window { committed_per_second: rate, transaction_p99_ms: p99, read_p99_ms } = worst;
        writeln!(
            f,
            "worst 10 s    {rate:.0} committed/s, p99 {p99:.1} ms, read p99 {read_p99_ms:.1} ms"
        )?;
        let (gap, hot_gap) = (self.longest_gap_ms, self.longest_hot_key_gap_ms);
        writeln!(f, "longest gap   {gap} ms between commits, {hot_gap} ms on the hottest key")?;
        if let Some(Cost {
            cores,
            cpu_us_per_commit: cpu,
            resident_bytes,
            written_bytes_per_commit: written,
        }) = self.servers
        {
            let resident = HumanBytes(resident_bytes);
            writeln!(
                f,
                "servers       {cores:.1} cores, {resident} resident; {cpu:.0} µs and {written:.0} bytes written a commit"
            )?;
        }
        if let Some(cores) = self.generator_cores {
            writeln!(f, "generator     {cores:.1} cores")?;
        }
        write!(f, "{:.0} committed/s, {}", self.committed_per_second, self.verdict)
    }
}
