"""Six game servers each change one price and announce it, in one block: SET and PUBLISH. A subscriber keeps the last
price that it has heard. Nothing fails. After each round, when all have their replies and all six messages have come,
that must be the price in the store, as on Redis, where messages come in the order of their transactions. Instead it was
often an older one, and stayed so, and the subscriber was not closed. Scripts did it too. In the control they take turns.

Cause: each coordinator publishes for itself, once it has heard of its commit and the keys are free again
(core/node/src/pubsub/publisher.rs). Nothing ordered those rounds by the commits' timestamps."""

from rig import CONTROL, Cluster, SetUpFailed, at_once, failed, judge, require

SERVERS, ROUNDS = 6, 200


def check():
    with Cluster(memory_mib=512) as cluster:
        cluster.settle()
        subscriber, clients, stale = cluster.client(), [cluster.client(n % 3) for n in range(SERVERS)], 0
        subscriber("SUBSCRIBE", "price")
        for turn in range(ROUNDS):

            def change(server, turn=turn):
                price = turn * SERVERS + server
                return clients[server].block([("SET", "price", price), ("PUBLISH", "price", price)])

            replies = list(map(change, range(SERVERS))) if CONTROL else at_once(change, range(SERVERS))
            messages = [subscriber.receive() for _ in replies]
            if any(map(failed, replies + messages)):
                raise SetUpFailed("a block was refused, or the subscriber was closed")
            stale += messages[-1][2] != clients[0].insist("GET", "price")
        require(not stale, f"in {stale} of {ROUNDS} rounds, the last price that was announced is not the stored one")


judge(check)
