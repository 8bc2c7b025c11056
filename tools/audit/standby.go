package main

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"syscall"
	"time"
)

// A standby follows the continuous backup, while its nodes and its follower are killed at random.
type standby struct {
	*cluster
	follower *task
	spare    func()        // ends the killing
	upTo     time.Duration // once it is promoted, it has all that was acknowledged before this
}

func startStandby(name string) *standby {
	s, runs := &standby{cluster: startCluster(name, 3, 5, false)}, 0
	follow := func() {
		runs++
		s.follower = background(name+"-follower"+str(runs), "restore", "--host", s.nodes()[runs%3].addr, "--from", backupDir(), "--follow")
	}
	follow()
	await("the standby to be filled", func() error {
		state, err := s.nodes()[0].status()
		return unless(err == nil && state.Restoring.StandbyAsOf > 0, "see "+name+"-follower1.log")
	})
	s.spare = loops(name, 1, func(r *rand.Rand) {
		time.Sleep(upTo(r, 8*time.Second))
		n := oneOf(r, s.nodes())
		s.expectShut(n)
		if !s.expectFollower() || r.IntN(4) == 0 {
			s.follower.signal(syscall.SIGKILL)
			follow()
			time.Sleep(time.Second) // so that it has learnt the members before its host dies
			return
		}
		kill(n)
		time.Sleep(upTo(r, 2*time.Second))
		s.start(n)
	})
	return s
}

func (s *standby) expectFollower() bool {
	return expect(len(s.follower.err) == 0, "standby-follows", "`restore --follow` ended by itself; see %s-follower*.log", s.name)
}

func (s *standby) expectShut(n *node) {
	for _, cmd := range [][]string{{"GET", "early"}, {"SET", "early", "1"}} {
		v := n.do(cmd...)
		expect(!answered(v), "standby-shut", "before its promotion, %s answered %v with %v", n.name, cmd, v)
	}
}

var printedTime = regexp.MustCompile(`\d{4}-\d\d-\d\dT[\d:.]+Z`)

func (s *standby) promote(flags ...string) {
	out, err := tallyport(append([]string{"promote", "--host", s.nodes()[0].addr}, flags...)...)
	logf("promote: %s", strings.TrimSpace(string(out)))
	upTo, unreadable := time.Parse(time.RFC3339, string(printedTime.Find(out)))
	if err != nil || unreadable != nil {
		fatal("promoted", "promote printed %q: %v", out, err)
	}
	s.upTo = upTo.Sub(began)
}

// check compares a promoted standby with the first cluster's feed and replies, and ends it.
func (s *standby) check(l *ledger, feed []entry) {
	var sample []*txn
	data := s.dump()
	l.checkPrefix(feed, data, s.upTo)
	for i, t := range l.txns {
		if committed(t.outcome) && (i%8 == 0 || (t.acked-s.upTo).Abs() < 2*time.Second) {
			sample = append(sample, t)
		}
	}
	for i, v := range s.bulk(len(sample), func(i int) []string { return []string{"PEEK", sample[i].id} }) {
		expectOutcome(sample[i], data, v)
	}
	s.discard()
}

func expectOutcome(t *txn, data map[cell]string, got value) {
	want := null
	if data[cell{t.mark}] != "" {
		want = t.outcome
	}
	expect(got.String() == want.String(), "promoted-outcomes", "the standby's data calls for %v, but it answers %v: %v", want, got, t)
}

// checkPrefix checks that data is what some first lines of the feed make, and has all that was acknowledged before a moment.
// Keys that expire are left out.
func (l *ledger) checkPrefix(feed []entry, data map[cell]string, upTo time.Duration) {
	lasting := func(cells map[cell]string) map[cell]string {
		maps.DeleteFunc(cells, func(at cell, _ string) bool { return strings.HasPrefix(at[0], "brief") })
		return cells
	}
	data, has, least := lasting(maps.Clone(data)), map[string]bool{}, 0
	for _, t := range l.txns {
		if has[t.id] = data[cell{t.mark}] != ""; committed(t.outcome) {
			expect(has[t.id] || t.acked >= upTo, "promoted", "the standby has everything up to %.3f, but not %v", upTo.Seconds(), t)
		}
	}
	for i, e := range feed {
		if has[e.ID] {
			least = i + 1
		}
	}
	state := newMirror()
	for i, e := range feed { // lines without IDs may follow the last that has one
		if i >= least && (e.ID != "" || maps.Equal(lasting(state.cells()), data)) {
			break
		}
		for _, c := range e.Changes {
			state.apply(c)
		}
	}
	expectData("promoted", "the standby", data, lasting(state.cells()))
}
