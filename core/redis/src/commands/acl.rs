//! `ACL`. Reading the users needs only this node's copy of them, and changing them is a call.

use tallyport_model::{
    ClusterId,
    control::{ControlRequest, ControlResponse, RestorePhase},
    request::{Answer, Request},
    users::{KeyPattern, User},
};

use super::command::{Command, Keys, Run::Alone, subcommand};
use crate::{
    acl::rules::UserEdit,
    api::Call,
    client::{Awaited, Client},
    error::{Error, Result},
    reply::outcome::settled,
    resp::{Arguments, Replies},
};

pub const COMMANDS: &[Command] = &[Command::new("acl", -2, Keys::None, Alone(acl)).doc(
    "(WHOAMI | USERS | LIST | GETUSER username | SETUSER username [rule...] | DELUSER username...)",
    "Shows or changes the cluster's users.",
)];

fn acl(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, rest) = subcommand(arguments);
    if verb != b"whoami" {
        client.access.require_admin()?;
    }
    let (users, replies) = (&client.access.policy().users.by_name, &mut client.replies);
    let text = |word| String::from_utf8_lossy(word).into_owned();
    match (&verb[..], rest.len()) {
        (b"whoami", 0) => replies.bulk_or_nil(client.access.user_name()),
        (b"users", 0) => list(users.keys(), replies),
        (b"list", 0) => list(users.iter().map(|(name, user)| line(name, user)), replies),
        (b"getuser", 1) => match users.get(&text(&rest[0])) {
            Some(user) => describe(user, replies),
            None => replies.nil(),
        },
        (b"setuser", 1..) => {
            let edit = UserEdit::set(&rest[0], rest.skip(1))?;
            client.call(Call::EditUsers(edit, client.access.sender()?), Awaited::SetUser)?;
        }
        (b"deluser", 1..) => {
            let edit = UserEdit::Delete(rest.iter().map(text).collect());
            client.call(Call::EditUsers(edit, client.access.sender()?), Awaited::DeleteUsers)?;
        }
        (b"restoring", 5..) => ask_fence(client, rest)?,
        (b"whoami" | b"users" | b"list" | b"getuser" | b"setuser" | b"deluser", _) => {
            return Err(Error::arity(&format!("acl|{}", verb.escape_ascii())));
        }
        _ => return Err(Error::unknown_subcommand("ACL", &arguments[0])),
    }
    Ok(())
}

/// `ACL RESTORING cluster restore epoch (SETUSER | DELUSER) ...` is how `tallyport restore` edits a user.
///
/// The edit is bound to the edition from before the shards were asked. Whoever takes them over makes a
/// new edition, so the edit cannot arrive afterwards, however long this node stalls.
fn ask_fence(client: &mut Client, arguments: Arguments) -> Result {
    let number = |place: usize| {
        let text = str::from_utf8(&arguments[place]).ok();
        text.and_then(|it| u64::from_str_radix(it, 16).ok()).ok_or("ERR invalid ID or epoch")
    };
    let (cluster, id, epoch) = (ClusterId(number(0)?), number(1)?, number(2)?);
    let (verb, rest) = subcommand(arguments.skip(3));
    let edit = match (&verb[..], rest.len()) {
        (b"setuser", _) => UserEdit::set(&rest[0], rest.skip(1))?,
        (b"deluser", 1) => UserEdit::Delete(vec![String::from_utf8_lossy(&rest[0]).into()]),
        _ => return Err("ERR syntax error".into()),
    };
    let edit = UserEdit::AtEdition(client.access.policy().users.edition, edit.into());
    let control = ControlRequest::Restore(id, RestorePhase::Report);
    let request = Request::ForCluster(cluster, Request::Control { shard: None, control }.into());
    client.request(request, Awaited::RestoreFence(id, epoch, edit.into()))
}

pub fn edit_unless_fenced(
    client: &mut Client,
    id: u64,
    epoch: u64,
    edit: UserEdit,
    answer: Answer,
) -> Result {
    let Answer::Control(responses) = answer else { return settled(answer).map(drop) };
    let obeys = |it: &_| matches!(it, ControlResponse::Restoring(it) if it.obeys(id, epoch));
    // Another cluster's node gives no responses.
    if responses.is_empty() || !responses.iter().all(obeys) {
        return Err("ERR that run of the restore does not command this cluster".into());
    }
    client.call(Call::EditUsers(edit, client.access.sender()?), Awaited::SetUser)
}

fn list(items: impl ExactSizeIterator<Item = impl AsRef<[u8]>>, replies: &mut Replies) {
    replies.array(items.len());
    items.for_each(|item| replies.bulk(item));
}

/// The rules that would make this user again.
fn line(name: &str, user: &User) -> String {
    let mut words = vec![format!("user {name}"), flags(user).join(" ")];
    words.extend(user.passwords.iter().map(|hash| format!("#{hash}")));
    words.extend(user.keys.iter().map(pattern));
    words.push(rights(user));
    words.extend(user.limit_rules());
    words.join(" ")
}

fn describe(user: &User, replies: &mut Replies) {
    replies.map(6);
    replies.bulk("flags");
    let flags = flags(user).into_iter().map(String::from).chain(user.limit_rules());
    list(Vec::from_iter(flags).iter(), replies);
    replies.bulk("passwords");
    list(user.passwords.iter(), replies);
    replies.entry("commands", rights(user));
    let keys = user.keys.iter().filter(|it| !it.is_for_channels()).map(pattern);
    replies.entry("keys", keys.collect::<Vec<_>>().join(" "));
    let channels =
        crate::acl::channels::globs(user).map(|glob| format!("&{}", String::from_utf8_lossy(glob)));
    replies.entry("channels", channels.collect::<Vec<_>>().join(" "));
    replies.bulk("selectors");
    replies.array(0);
}

fn flags(user: &User) -> Vec<&'static str> {
    let state = if user.enabled { "on" } else { "off" };
    [state].into_iter().chain(user.needs_no_password.then_some("nopass")).collect()
}

fn rights(user: &User) -> String {
    let held =
        [(user.may_read, " +@read"), (user.may_write, " +@write"), (user.is_admin, " +@admin")];
    if held.iter().all(|(held, _)| *held) {
        return "+@all".into();
    }
    held.iter().filter(|(held, _)| *held).fold("-@all".into(), |text, (_, rule)| text + rule)
}

fn pattern(KeyPattern { glob, read, write }: &KeyPattern) -> String {
    let reach = match (read, write) {
        (true, true) => "~",
        (true, false) => "%R~",
        (false, true) => "%W~",
        (false, false) if glob.is_empty() => "resetchannels",
        (false, false) => "&",
    };
    format!("{reach}{}", String::from_utf8_lossy(glob))
}
