"""Three admins on three nodes each make and delete users of their own, all at once. The edits race for editions of one
table, but none touches another's user, so none may be reported as overtaken, and each that is confirmed must hold.

This guards the fix of user_edit_acts_twice against one that answers `UNKNOWN` whenever a node has passed over an edition.
The control has one admin."""

from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, failed, judge, require


def check():
    with Cluster(shards=3, memory_mib=512) as cluster:
        cluster.settle()

        def edit(node):
            client, wrong = cluster.client(node), []
            for number in range(60):
                name = f"user-{node}-{number}"
                for verb in "SETUSER", "DELUSER":
                    reply = client("ACL", verb, name)
                    exists = client("ACL", "GETUSER", name) is not None
                    if "undone" in str(reply) or (not failed(reply) and exists != (verb == "SETUSER")):
                        wrong.append((verb, name, reply))
            return wrong

        with ThreadPoolExecutor(3) as pool:
            wrong = [it for lane in pool.map(edit, range(1 if CONTROL else 3)) for it in lane]
        require(not wrong, f"{len(wrong)} edits of different users went wrong, such as {wrong[:3]}")


judge(check)
