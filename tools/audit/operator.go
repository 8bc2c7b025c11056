package main

// What an operator does to a cluster under load, mostly while its nodes fail.

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const everyAct = "split,split-crash,five-replicas,two-dead,half-upgraded,hot-chaos,bad-disks,split-crash,blackout,upgraded,two-dead,three-replicas,split-crash"

var acts = map[string]func(*nemesis){
	"split": func(m *nemesis) { // with no fault, in a rush for hot keys
		m.awaitCalm()
		defer m.rushFor(floodTime)()
		for _, c := range m.hot[:3] {
			m.split(oneOf(m.r, m.nodes()), c.key, false)
		}
	},
	"split-crash":    troubled((*nemesis).crashSplits),
	"five-replicas":  troubled(func(m *nemesis) { m.changeReplicas(5) }),
	"three-replicas": troubled(func(m *nemesis) { m.changeReplicas(3) }),
	"two-dead": troubled(func(m *nemesis) {
		shards, dead := m.shards(), m.anyTwo()
		m.busily(func() { kill(dead...) })
		m.eachShardServes("serves-five", shards, m.except(dead...), now()+settleLimit)
		time.Sleep(2 * time.Second)
		m.start(dead...)
	}),
	"hot-chaos": troubled(func(m *nemesis) {
		defer m.rushFor(chaosTime)()
		m.chaos(m.nodes())
	}),
	"bad-disks": troubled(func(m *nemesis) {
		two := m.anyTwo()
		putBack := two[0].keepCopy()
		m.split(two[1], oneOf(m.r, m.wallets), false) // so that the old disk is from before a split
		m.spoilDisk(two[0], putBack)
		m.awaitHealthy()
		m.spoilDisk(two[1], two[1].wipe)
	}),
	"blackout": troubled(func(m *nemesis) {
		var command sync.WaitGroup
		defer command.Wait()
		via, key := oneOf(m.r, m.nodes()), oneOf(m.r, m.wallets)
		command.Go(func() { m.split(via, key, false) })
		faults["powercut"](m, nil)
	}),
	"half-upgraded": func(m *nemesis) {
		nodes := m.nodes()
		m.roll(cmp.Or(opt.next, opt.bin), nodes[:len(nodes)/2+1])
		if opt.next != "" {
			expectVersion(nodes[0], false)
		}
		m.roll(opt.bin, nodes[:1])
	},
	"upgraded": func(m *nemesis) {
		next := cmp.Or(opt.next, opt.bin)
		m.roll(next, slices.DeleteFunc(m.nodes(), func(n *node) bool { return n.bin == next }))
		if opt.next != "" {
			expectVersion(m.nodes()[0], true)
		}
	},
}

func troubled(act func(*nemesis)) func(*nemesis) {
	return func(m *nemesis) {
		m.troubles.open()
		act(m)
		m.awaitHealthy()
		m.troubles.close()
		m.healed = now()
		addTotal("faults", 1)
	}
}

func (m *nemesis) anyTwo() []*node {
	first := oneOf(m.r, m.nodes())
	return []*node{first, oneOf(m.r, m.except(first))}
}

// rushFor floods the cluster with every kind of pipelined request, many of them for hot keys.
func (m *nemesis) rushFor(length time.Duration) (wait func()) {
	var surge sync.WaitGroup
	surge.Go(func() { m.flood(m.surgeRate, length, m.nodes(), (*guest).anything) })
	return surge.Wait
}

// split may fail, since its node may die, and its shard may have one slot or too few requests. A run counts the shards at its end.
func (l *ledger) split(via *node, key string, byLoad bool) {
	args := []string{"split", "--host", via.addr, "--key", key}
	if byLoad {
		args = append(args, "--by-load")
	}
	if _, err := tallyport(args...); err != nil && !byLoad {
		logf("%v", err)
	}
}

// crashSplits kills, freezes or cuts off a busy shard's leader soon after its split was asked for.
func (m *nemesis) crashSplits() {
	for range 3 {
		key := oneOf(m.r, m.wallets[:8])
		leader := cmp.Or(m.at(m.bulk(1, func(int) []string { return []string{"LOCATE", key} })[0].At(1).Str), m.nodes()[0])
		via := oneOf(m.r, m.except(leader))
		var command sync.WaitGroup
		command.Go(func() { m.split(via, key, false) })
		time.Sleep(upTo(m.r, 600*time.Millisecond))
		mend := leader.thaw
		switch m.r.IntN(3) {
		case 0:
			leader.freeze()
		case 1:
			mend = m.network.sever(leader, nil, m.r.IntN(2) == 0)
		default:
			kill(leader)
			mend = func() { m.start(leader) }
		}
		time.Sleep(time.Second + upTo(m.r, 2*time.Second))
		mend()
		command.Wait()
		addTotal("faults", 1)
	}
}

// changeReplicas asks for so many replicas, again if need be, while two nodes and all links are in chaos.
func (m *nemesis) changeReplicas(count int) {
	victims := m.anyTwo()
	var chaos sync.WaitGroup
	chaos.Go(func() { m.chaos(victims) })
	await("`replicas "+str(count)+"`", func() error {
		_, err := tallyport("replicas", str(count), "--host", m.except(victims...)[0].addr)
		return err
	})
	chaos.Wait()
	m.awaitHealthy()
	expectReplicas(count, opt.patience/3, m.shards)
}

// expectReplicas allows some time, because a shard that is moving has one replica more.
func expectReplicas(count int, within time.Duration, shards func() []place) {
	for end := now() + within; ; time.Sleep(200 * time.Millisecond) {
		if all := slices.DeleteFunc(shards(), func(p place) bool { return len(p.replicas) == count }); len(all) == 0 || now() > end {
			expect(len(all) == 0, "replica-count", "after `replicas %d`, LOCATE gives %v", count, all)
			return
		}
	}
}

// roll restarts nodes with a binary, one at a time and as the runbook says, while a client that resends by ID times its trades.
func (m *nemesis) roll(bin string, nodes []*node) {
	m.awaitCalm()
	troubled(func(m *nemesis) {
		defer loops("roll"+str(m.seq.Add(1)), 4, func(r *rand.Rand) { m.tradeThroughUpgrade(r); time.Sleep(20 * time.Millisecond) })()
		for _, n := range nodes {
			mustRun("can-stop", "--host", n.addr, n.addr, "--wait", "1m")
			n.terminate()
			n.bin = bin
			m.start(n)
			m.awaitHealthy()
		}
	})(m)
}

func (l *ledger) tradeThroughUpgrade(r *rand.Rand) {
	const limit = 2 * time.Second
	a, b, nodes := oneOf(r, l.tags).tag, oneOf(r, l.tags).tag, l.nodes()
	t := l.newTxn("live", a, a, nil, words("SET rolled%d%s 1", l.seq.Add(1), b))
	for try := r.IntN(len(nodes)); !final(l.send(t, nodes[try%len(nodes)], nil)) && now() < t.start+limit; try++ {
		time.Sleep(10 * time.Millisecond)
	}
	timely(now() < t.start+limit, "upgrade-wait", t.start, now(), "in a rolling upgrade it took over %v: %v", limit, t)
}

// expectVersion runs `upgrade finalize`, which must raise the cluster's version if every node is ready, and otherwise fail and change nothing.
func expectVersion(via *node, ready bool) {
	before, err := via.status()
	must(err)
	_, refusal := tallyport("upgrade", "finalize", "--host", via.addr)
	after, err := via.status()
	must(err)
	if want := before.Version; ready {
		want.Active, want.Required = want.Active+1, want.Active+1
		expect(refusal == nil && after.Version == want, "finalize", "with every node upgraded, finalize left the version at %+v: %v", after.Version, refusal)
	} else {
		expect(refusal != nil && after.Version == want, "finalize", "with some nodes not upgraded, finalize took the version from %+v to %+v: %v", want, after.Version, refusal)
	}
}
