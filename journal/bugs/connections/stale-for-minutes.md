# A busy connection that writes without IDs is refused after a pause

After a pause, a busy connection that was never quiet had its writes without IDs refused without end. Such a connection is [ended after nine seconds](backlog-outlasts-refusal.md), so that its client connects again. The rest of this entry is from before that.

**How it shows.** In `tools/defects/stale_for_minutes.py`, a connection carries two writes of 20 KB a second over a link of 1 Mbit/s, and its node is paused for three seconds. Fifteen seconds later all are still refused. The script is expected to fail.
A server that shares one connection among the requests of its own users is such a client, if it sends about 16 KiB during the pause.

**The cause.** Input is stale until there is [evidence that its backlog has ended](late-huge-backlog.md), and a client that sends whether or not it is answered gives none.

**Why no design has both.** Take three clients, each of which has had a write without an ID made before the pause.

1. The first is this shared connection, whose writes are new.
2. The second wrote the same bytes during the pause and gave up on them. A slow link and a proxy [hand them on](late-behind-proxy.md) in the same pieces at the same times.
3. The third is sending one long pipeline at that pace, and [sends all of it again](resent-whole-lines.md) if its connection breaks.

None of them sends anything that depends on a reply. Their kernels or proxies acknowledge replies alike, so an acknowledgement does not show that one was read. Nor does a write that was answered before the next arrived, since the third may be as slow as it likes.
So the node sees the same from all three, and must do the same. If it ever runs a write, it runs one that the second has abandoned. If it ever hangs up, the third repeats a write that was made. All that is left is to refuse.

**What was tried.**

- Taking eight whole commands in a row for new made the script hold, and [ran abandoned writes](late-behind-proxy.md).
- Hanging up [made clients repeat writes](resent-after-hang-up.md).
- Hanging up only if no write without an ID has been made would repeat none, but is not safe either. ioredis keeps a command that has outlasted its `commandTimeout`, and sends it again on its next connection, where it passes for new. Nor would it help this script.
- A shorter silence is no evidence, since a lost segment or a slow record makes one too.

**What can be done.** The client knows what the node cannot. The error tells it to use an ID, to connect again or to wait, and [the guide to clients](../../../docs/clients.md#after-a-node-has-stood-still) says how. Reads and writes with IDs are served all along,
though the last byte of a reply waits for the next command or for the silence. Callers that all wait for their replies [are made to fall quiet](stale-for-callers.md).
