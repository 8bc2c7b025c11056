"""Half of 6,000 keys share a hash tag, so RANDOMKEY must give one of those about half of the time.
The control's keys have no tag."""

from rig import CONTROL, Cluster, judge, require

PREFIX = "guild" if CONTROL else "{guild}"


def check():
    with Cluster(memory_mib=256) as cluster:
        client = cluster.client(0)
        for prefix in PREFIX, "player":
            client.insist("MSET", *(word for number in range(3000) for word in (f"{prefix}{number}", 1)))
        tagged = sum("guild" in str(client.insist("RANDOMKEY")) for _ in range(500))
        require(180 < tagged < 320, f"{tagged} of 500 keys were the guild's")


judge(check)
