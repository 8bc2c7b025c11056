//! Publishing, subscribing, and asking who has subscribed.

use tallyport_model::{
    pubsub::{
        Namespace::{self, Channel, ShardChannel},
        PubSubOp, Topic,
    },
    request::{Outcome, Request},
    step::Outputs,
};

use super::command::{
    Command, Keys,
    Run::{Alone, Constant},
    subcommand,
};
use crate::{
    api::{Call, Response},
    client::{Awaited, Client, PubSubReply},
    error::{Error, Result},
    glob::Pattern,
    limits::MAX_LISTED_CHANNELS,
    plan::{Plan, publications::topic},
    reply::{self, ReplyFormat, outcome::settled},
    resp::{Arguments, Replies},
};

pub const COMMANDS: &[Command] = &[
    Command::new("publish", 3, Keys::None, Constant(|words, plan| publish(Channel, words, plan)))
        .doc("channel message", "Sends a message to a channel's subscribers on every node."),
    Command::new("spublish", 3, Keys::None, Constant(|words, plan| publish(ShardChannel, words, plan)))
        .doc("channel message", "Sends a message to a shard channel's subscribers."),
    Command::new("subscribe", -2, Keys::None, Alone(|client, names| subscribe(client, Channel, names)))
        .doc("channel...", "Listens to channels."),
    Command::new("psubscribe", -2, Keys::None, Alone(|client, names| subscribe(client, Namespace::Pattern, names)))
        .doc("pattern...", "Listens to the channels that match."),
    Command::new("ssubscribe", -2, Keys::None, Alone(|client, names| subscribe(client, ShardChannel, names)))
        .doc("channel...", "Listens to shard channels."),
    Command::new("unsubscribe", -1, Keys::None, Alone(|client, names| unsubscribe(client, Channel, names)))
        .doc("[channel...]", "Stops listening to some channels, or to all."),
    Command::new("punsubscribe", -1, Keys::None, Alone(|client, names| unsubscribe(client, Namespace::Pattern, names)))
        .doc("[pattern...]", "Stops listening to some patterns, or to all."),
    Command::new("sunsubscribe", -1, Keys::None, Alone(|client, names| unsubscribe(client, ShardChannel, names)))
        .doc("[channel...]", "Stops listening to some shard channels, or to all."),
    Command::new("pubsub", -2, Keys::None, Alone(pubsub)).doc(
        "(CHANNELS [pattern] | NUMSUB [channel...] | NUMPAT | SHARDCHANNELS [pattern] | SHARDNUMSUB [channel...])",
        "Lists or counts the cluster's subscriptions.",
    ),
];

fn topics(namespace: Namespace, names: Arguments) -> Result<Vec<Topic>> {
    names.iter().map(|name| topic(namespace, name)).collect()
}

/// `PUBLISH` in a block.
fn publish(namespace: Namespace, arguments: Arguments, plan: &mut Plan) -> Result<ReplyFormat> {
    let channel = topic(namespace, &arguments[0])?;
    let publications = &mut plan.read_phase.as_mut().ok_or(Error::Deferred)?.publications;
    let Some(&receivers) = publications.receivers.get(&channel) else {
        publications.uncounted.push(channel);
        return Err(Error::Deferred);
    };
    publications.messages.push(PubSubOp::Publish(channel, arguments[1].into()));
    Ok(ReplyFormat::Integer(receivers))
}

/// `PUBLISH` by itself. It joins the request of those just before it, if the node has yet to collect that.
pub fn publish_alone(client: &mut Client, namespace: Namespace, arguments: Arguments) -> Result {
    let op = PubSubOp::Publish(topic(namespace, &arguments[0])?, arguments[1].into());
    client.access.permit_pubsub(&op)?;
    match (&mut client.call, &mut client.awaited) {
        (
            Some(Call::Request(Request::PubSub(ops))),
            Some(Awaited::PubSub(PubSubReply::Receivers(count))),
        ) => {
            ops.push(op);
            *count += 1;
            Ok(())
        }
        _ => client.request(Request::PubSub(vec![op]), Awaited::PubSub(PubSubReply::Receivers(1))),
    }
}

fn subscribe(client: &mut Client, namespace: Namespace, names: Arguments) -> Result {
    let topics = topics(namespace, names)?;
    client.subscriptions.admit(&topics, client.room)?;
    client.call(
        Call::Subscriptions { topics: topics.clone(), is_adding: true },
        Awaited::Subscriptions(topics, true),
    )
}

fn unsubscribe(client: &mut Client, namespace: Namespace, names: Arguments) -> Result {
    let mut topics = topics(namespace, names)?;
    if topics.is_empty() {
        topics.extend(client.subscriptions.iter().filter(|it| it.namespace == namespace).cloned());
    }
    if topics.is_empty() {
        client.confirm_subscription(namespace, None, false);
        return Ok(());
    }
    client.call(
        Call::Subscriptions { topics: topics.clone(), is_adding: false },
        Awaited::Subscriptions(topics, false),
    )
}

fn pubsub(client: &mut Client, arguments: Arguments) -> Result {
    let (verb, names) = subcommand(arguments);
    let namespace = if verb.starts_with(b"shard") { ShardChannel } else { Channel };
    let (ops, reply) = match (&verb[..], names.len()) {
        (b"channels" | b"shardchannels", ..=1) => {
            let pattern = names.get(0).unwrap_or(b"*");
            Pattern::new(pattern)?;
            (vec![PubSubOp::Names(topic(namespace, pattern)?)], PubSubReply::Names)
        }
        (b"numpat", 0) => {
            (vec![PubSubOp::Names(topic(Namespace::Pattern, b"*")?)], PubSubReply::NameCount)
        }
        (b"numsub" | b"shardnumsub", 0) => {
            client.replies.array(0);
            return Ok(());
        }
        (b"numsub" | b"shardnumsub", _) => {
            let topics = topics(namespace, names)?;
            (
                topics.iter().cloned().map(PubSubOp::Subscribers).collect(),
                PubSubReply::Subscribers(topics),
            )
        }
        (b"channels" | b"shardchannels" | b"numpat", _) => {
            return Err(Error::arity(&format!("pubsub|{}", verb.escape_ascii())));
        }
        _ => return Err(Error::unknown_subcommand("PUBSUB", &arguments[0])),
    };
    client.request(Request::PubSub(ops), Awaited::PubSub(reply))
}

pub fn reply(format: PubSubReply, response: Response, replies: &mut Replies) -> Result {
    let outcome = match response {
        Response::Answer(answer) => settled(answer),
        Response::Refused(line) => Err(line.into()),
        other => panic!("{other:?} does not answer a request"),
    };
    if let (Err(error), PubSubReply::Receivers(count)) = (&outcome, &format) {
        (1..*count).for_each(|_| replies.error(error.clone()));
    }
    let Outcome::Committed { outputs, .. } = outcome? else {
        unreachable!("it is answered as a read is")
    };
    let outputs = outputs.to_vec();
    if reply::failure(&outputs).is_some() {
        return Err(format!("ERR too many channels to list: the limit is {MAX_LISTED_CHANNELS} on a node, and 1 MiB of names; a reply holds 250000 and 8 MiB").into());
    }
    match format {
        PubSubReply::Receivers(_) => {
            outputs.iter().for_each(|it| replies.integer(reply::integer(it)))
        }
        PubSubReply::Subscribers(topics) => {
            replies.array(2 * topics.len());
            for (topic, count) in topics.iter().zip(&outputs) {
                replies.bulk(&*topic.name);
                replies.integer(reply::integer(count));
            }
        }
        PubSubReply::Names => ReplyFormat::FieldNames.reply(Outputs::from(outputs).view(), replies),
        PubSubReply::NameCount => replies.integer(reply::pairs(&outputs[0]).count() as i64),
    }
    Ok(())
}
