//! A node's settings: a flag beats the environment, which beats the file, which beats the default.
//!
//! Only the flags are declared. `--dead-after` is thereby `TALLYPORT_DEAD_AFTER`, and `dead-after`
//! in the file, and all three are checked by the same code.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Arg, ArgAction, Command, builder::BoolishValueParser};
use toml::{Table, Value};

const NODE: &str = "node";
const FILE: &str = "config";

/// Lets the environment set each of `node`'s flags.
pub fn with_environment(program: Command) -> Command {
    let by_variable = |flag: Arg| {
        // A hidden flag is one that has been retired, and its variable is ignored like any unknown one.
        let Some(name) = flag.get_long().filter(|_| !flag.is_hide_set()) else { return flag };
        let variable = format!("TALLYPORT_{}", name.to_uppercase().replace('-', "_"));
        let flag = flag.env(variable).hide_env(true);
        match flag.get_action() {
            ArgAction::SetTrue => flag.value_parser(BoolishValueParser::new()),
            _ => flag,
        }
    };
    program.mut_subcommand(NODE, |node| node.mut_args(by_variable))
}

/// If `node` is being run with a file of settings, makes those its defaults.
pub fn with_file(mut program: Command) -> Result<Command> {
    let matches = program.clone().ignore_errors(true).try_get_matches().unwrap_or_default();
    let path = matches.subcommand().filter(|(name, _)| *name == NODE);
    let Some(path) = path.and_then(|(_, node)| node.get_one::<PathBuf>(FILE)) else {
        return Ok(program);
    };
    let node = program.find_subcommand_mut(NODE).expect("it is being run");
    let read = || apply(node.clone(), &fs::read_to_string(path)?);
    *node = read().with_context(|| format!("check --config {}", path.display()))?;
    Ok(program)
}

fn apply(mut node: Command, text: &str) -> Result<Command> {
    let table: Table = text.parse().or_else(|error: toml::de::Error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        let line = 1 + before.iter().filter(|&&byte| byte == b'\n').count();
        bail!("line {line}: {}", error.message())
    })?;
    for (name, value) in table {
        let flag = node.get_arguments().find(|flag| flag.get_long() == Some(&name) && name != FILE);
        let flag = flag.with_context(|| format!("`tallyport node --help` has no --{name}"))?;
        let (id, takes_many) = (flag.get_id().clone(), flag.get_value_delimiter().is_some());
        let words = match value {
            Value::Array(values) => {
                ensure!(takes_many, "{name} takes one value");
                values.into_iter().map(word).collect()
            }
            value => word(value).map(|word| vec![word]),
        };
        let words = words.with_context(|| format!("write {name} as a string"))?;
        check(flag.clone(), &name, &words)?;
        node = node.mut_arg(id, |flag| flag.default_values(words).required(false));
    }
    Ok(node)
}

/// Parses the words now, since a complaint that came later would name a flag that nobody gave.
fn check(flag: Arg, name: &str, words: &[String]) -> Result<()> {
    let flag = flag.action(ArgAction::Append).num_args(1).env(None).default_value(None);
    let given = words.iter().map(|word| format!("--{name}={word}"));
    let parsed = Command::new(NODE)
        .no_binary_name(true)
        .arg(flag.required(false))
        .try_get_matches_from(given);
    parsed.map(drop).map_err(|error| anyhow!("{}", complaint(&error).trim_start_matches("error: ")))
}

/// The first paragraph of an error in a command line, on one line.
pub fn complaint(error: &clap::Error) -> String {
    let text = error.to_string();
    let lines: Vec<_> = text.lines().take_while(|line| !line.is_empty()).map(str::trim).collect();
    lines.join(" ")
}

fn word(value: Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text),
        Value::Integer(number) => Some(number.to_string()),
        Value::Boolean(truth) => Some(truth.to_string()),
        _ => None,
    }
}
