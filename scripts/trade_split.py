"""usage: trade_split.py CALLGRIND_FILE TRADES [PART]

Divides the instructions and the cache misses of a profile of `trades` among the core's parts.
With PART, or `all`, it lists that part's functions too, each with the library code that it calls.

Code belongs to the part that holds its source file. Code from a library or from `model` is charged to
the function that it was inlined into, or else is shared among its callers in proportion.
"""

import re
import sys
from collections import Counter, defaultdict

# The first that matches counts.
PARTS = {
    "the gauge's stand-ins": r"core/connections/examples/",
    "sessions": r"core/(redis|connections|lua)/",
    "coordinator": r"core/(coordinator/|node/src/(coordinator_host|admission/congestion|pubsub))",
    "shard": r"core/shard/",
    "Raft and replica": r"core/(replication/|node/src/replica)",
    "frames and turn": r"core/(node|placement|transport)/",
}
# Each column adds up these of Callgrind's events.
COLUMNS = {"instructions": [1], "code": [4], "L1 data": [5, 6], "L2 data": [8, 9]}
# The passes over the call graph, which bound the depth of library code that is traced to its caller.
PASSES = 12

# A part and one of its functions. The part is empty for code that belongs to its callers.
Owner = tuple[str, str]


class Profile:
    """Each owner's own costs, and the costs of the calls that it makes."""

    def __init__(self, path: str) -> None:
        self.costs: defaultdict[Owner, list[float]] = defaultdict(lambda: [0.0] * len(COLUMNS))
        self.callers: defaultdict[str, Counter[Owner]] = defaultdict(Counter)
        files: dict[str, str] = {}
        functions: dict[str, str] = {}
        home = inlined = function = callee = ""
        is_call = False
        with open(path, encoding="utf-8") as lines:
            for line in lines:
                if named := re.match(r"(\w+)=\((\d+)\) ?(.*)", line):
                    key, number, name = named.groups()
                    if key in ("fn", "cfn"):
                        callee = functions.setdefault(number, name)
                        if key == "fn":
                            function, inlined = callee, ""
                    elif key not in ("ob", "cob"):
                        part = files.setdefault(number, part_of(name))
                        if key == "fl":
                            home = part
                        elif key in ("fi", "fe"):
                            inlined = part
                elif line.startswith("calls="):
                    is_call = True
                elif line[0] in "+-*0123456789":
                    counts = line.split() + ["0"] * 9
                    owner = (inlined or home, function)
                    if is_call:
                        self.callers[callee][owner] += int(counts[1])
                    else:
                        for nth, events in enumerate(COLUMNS.values()):
                            self.costs[owner][nth] += sum(int(counts[it]) for it in events)
                    is_call = False

    def charge_callers(self) -> None:
        """Moves the costs of all that belongs to no part up the call graph."""
        for _ in range(PASSES):
            for part, function in list(self.costs):
                callers = self.callers[function]
                del callers["", function]
                if not part and (whole := callers.total()):
                    costs = self.costs.pop((part, function))
                    for caller, spent in callers.items():
                        for nth, cost in enumerate(costs):
                            self.costs[caller][nth] += cost * spent / whole


def part_of(file: str) -> str:
    return next((part for part, pattern in PARTS.items() if re.search(pattern, file)), "")


def main() -> None:
    profile, trades = Profile(sys.argv[1]), int(sys.argv[2])
    listed = sys.argv[3] if len(sys.argv) > 3 else None
    profile.charge_callers()

    def show(name: str, costs: list[list[float]]) -> None:
        totals = [sum(cost[nth] for cost in costs) / trades for nth in range(len(COLUMNS))]
        if totals[0] >= 50 or totals[-1] >= 1:
            print(*(f"{total:12,.0f}" for total in totals), "", name)

    print(*(f"{column:>12}" for column in COLUMNS), " (misses in each cache)")
    show("all", list(profile.costs.values()))
    for part in [*PARTS, ""]:
        owned = {name: cost for (its, name), cost in profile.costs.items() if its == part}
        show(part or "untraced", list(owned.values()))
        if listed and (listed == "all" or listed in part):
            for name, cost in sorted(owned.items(), key=lambda item: -item[1][0]):
                show(f"    {name[:150]}", [cost])


if __name__ == "__main__":
    main()
