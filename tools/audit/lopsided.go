package main

import (
	"math/rand/v2"
	"regexp"
	"strconv"
	"time"
)

// lopsidedLoad keeps one worker of each node busy, and another one a second later, so that the node keeps moving
// the recorded connections between its workers. It counts those moves.
func (m *nemesis) lopsidedLoad() (stop func()) {
	var stops []func()
	for _, n := range m.nodes() {
		stops = append(stops, loops("hog "+n.name, 1, n.hog), loops("count moves", 1, m.moveCounter(n)))
	}
	return func() { parallel(len(stops), func(i int) { stops[i]() }) }
}

// hog occupies the worker that takes its connection. Its scripts name no key, so they run there. They are slow enough
// for the other connections to have a fair share of that worker's commands, without which none would be moved.
func (n *node) hog(r *rand.Rand) {
	var cmds [][]string
	for i := range 50 {
		cmds = append(cmds, []string{"EVAL_RO", "local n = 0 for i = 1, 2500 do n = n + i end return ARGV[1]", "0", str(i)})
	}
	c := n.dial()
	defer c.close()
	for end := now() + 700*time.Millisecond + upTo(r, time.Second); now() < end && !c.broken; {
		for i, v := range c.pipeline(cmds...) {
			expect(retryable(v) || v.Str == str(i), replies, "%s answered %v to %q", n.name, v, cmds[i])
		}
	}
	time.Sleep(20 * time.Millisecond)
}

var movedField = regexp.MustCompile(`total_connections_moved:(\d+)`)

// moveCounter returns a step that adds the moves which the node has made since the step before.
func (m *nemesis) moveCounter(n *node) func(*rand.Rand) {
	counted := map[*process]int{}
	return func(*rand.Rand) {
		from := now()
		time.Sleep(200 * time.Millisecond)
		proc := n.proc.Load()
		field := movedField.FindStringSubmatch(n.do("INFO", "clients").Str)
		if field == nil || proc == nil || proc != n.proc.Load() {
			return
		}
		total, _ := strconv.Atoi(field[1])
		moves := total - counted[proc]
		counted[proc] = total
		addTotal("moves of connections", moves)
		if moves > 0 && m.troubles.touch(from, now()) {
			addTotal("moves of connections amid faults", moves)
			exercised("connection-moves")
		}
	}
}
