"""Where the Python package sends first copies, by the size of the cluster."""

from tallyport.slot_map import SlotMap


def test_among_many_nodes_a_client_keeps_to_a_few_and_leaves_one_that_leads_nothing():
    slot_map = SlotMap()

    def used(nodes, weak=None):
        slot_map.adopt([(nth * 32 + 31, nodes if nth % nodes == weak else nth % nodes) for nth in range(512)])
        return {slot_map.leader(b"key%d" % nth) for nth in range(5000)}

    assert len(used(48)) == 48
    homes = used(100)
    assert len(homes) <= 4
    assert used(100) == homes
    weak = min(homes)
    assert used(100, weak) == homes - {weak} | {100}
