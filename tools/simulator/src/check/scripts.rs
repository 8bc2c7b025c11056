//! Judges scripts by their [meanings](crate::scripts), as statements and as steps.

use std::collections::BTreeMap;

use tallyport_model::{
    Blob, HashMap, integer,
    step::{Op, Reason, ScriptOp, Step, UnixMillis},
};

use super::{Replay, Value, commands::Model};
use crate::{
    history::{Call, Exchange},
    promise::{Promise, Verdict},
    scripts,
    statement::{Command, Reply, Statement},
};

impl Model {
    /// Takes the words after `EVAL`, of a command or of a clause.
    pub(super) fn script(&mut self, words: &[Blob]) -> Result<Reply, Reason> {
        let keys = &words[2..][..integer(&words[1]).expect("it is a count") as usize];
        let arguments = &words[words.len() - scripts::ARGUMENTS..];
        let step = |key: &Blob, op| self.values.get_mut(key).expect("it is named").apply(&op);
        scripts::run(&words[0], keys, arguments, step).map(Reply::Integer)
    }

    /// The first of these times from which the statement best explains what its commit has left. It need
    /// not explain all of that, since other statements may have followed it in the same commit.
    fn likeliest_wall(
        &self,
        statement: &Statement,
        walls: impl Iterator<Item = UnixMillis>,
        after: &BTreeMap<Blob, Value>,
    ) -> Option<UnixMillis> {
        let expiry = |value: Option<&Value>| match value {
            Some(Value::Expiring(_, at)) => Some(*at),
            _ => None,
        };
        let mut best = None;
        for wall in walls {
            let mut model = Model { wall, ..self.clone() };
            if model.run(statement).is_err() {
                continue;
            }
            let pairs = model.values.iter().map(|(key, ours)| (Some(ours), after.get(key)));
            let misses: usize =
                pairs.map(|(a, b)| usize::from(a != b) + usize::from(expiry(a) != expiry(b))).sum();
            if misses == 0 {
                return Some(wall);
            }
            best = best.filter(|&(fewest, _)| fewest <= misses).or(Some((misses, wall)));
        }
        best.map(|(_, wall)| wall)
    }
}

impl Replay<'_> {
    /// When a block with a script started its last try, as told by the lifetimes that its commit has left.
    pub(super) fn restart_of_scripts(
        &self,
        call: &Call,
        exchange: usize,
        before: &Model,
    ) -> Option<UnixMillis> {
        let exchange @ Exchange { statement, .. } = &self.history.exchanges[exchange];
        statement.commands().iter().any(Command::is_script).then_some(())?;
        before.likeliest_wall(statement, exchange.restart_walls(), &self.latest_model(call).values)
    }

    /// Replaces the scripts of a call that is about to be replayed with the steps that they must have made.
    pub(super) fn expand_scripts(&self, number: usize, call: &Call) -> Verdict {
        if call.steps().iter().all(|step| step.script().is_none()) {
            return Ok(());
        }
        let (mut values, mut steps) = (HashMap::<Blob, Value>::default(), Vec::new());
        let mut apply = |key: &Blob, op: &Op| {
            values.entry(key.clone()).or_insert_with(|| self.keys[key].latest().clone()).apply(op)
        };
        for step in call.steps() {
            let Some(script) = step.script() else {
                _ = apply(&step.key, &step.op);
                steps.extend(step.script_op().is_none().then(|| step.clone()));
                continue;
            };
            let reply = scripts::run(&script.source, &script.keys, &script.arguments, |key, op| {
                let output = apply(key, &op);
                let op = if output.is_ok() { op } else { Op::Exists { field: None } };
                steps.push(Step { key: key.clone(), op, position: step.position, answered: false });
                output
            });
            let broken = |reason| {
                Promise::Serializable
                    .broken(format!("call {number} committed a script that has {reason:?}"))
            };
            let reply = format!(":{}\r\n", reply.map_err(broken)?);
            steps.push(Step { op: ScriptOp::Reply(reply.as_str().into()).into(), ..step.clone() });
        }
        call.expanded.get_or_init(|| steps);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lifetime_is_dated_although_later_statements_of_its_commit_change_keys() {
        let lone = |name, words: &[&str]| {
            Statement::Lone(Command::new(name, words.iter().map(|&it| it.into())))
        };
        let values = ["a{1}", "b{1}"].map(|key| (key.into(), Value::String("1".into())));
        let before = Model { values: values.into(), wall: 0 };
        let expire = lone("PEXPIRE", &["a{1}", "1000"]);
        let mut after = Model { wall: 500, ..before.clone() };
        for statement in [&expire, &lone("INCR", &["a{1}"]), &lone("INCR", &["b{1}"])] {
            after.run(statement).unwrap();
        }
        let choice =
            |walls: [_; 3]| before.likeliest_wall(&expire, walls.into_iter(), &after.values);
        assert_eq!(choice([493, 500, 510]), Some(500));
        assert_eq!(choice([493, 499, 510]), Some(493), "it takes no time that was not offered");
    }
}
