package main

// Each rule of the together check is given a right record or server, which must pass, and wrong ones, which must break it.

import (
	"bufio"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tallyport-audit/resp"
)

// breaks checks that judging breaks this rule and no other. An empty rule means none, though some rule must be judged.
func breaks(t *testing.T, what, rule string, judge func()) {
	t.Helper()
	verdict.score = newScore()
	judge()
	if got := strings.Join(slices.Sorted(maps.Keys(verdict.Broken)), " "); got != rule || len(verdict.Judged) == 0 {
		t.Errorf("%s: broke [%s] and not [%s], and judged %v", what, got, rule, verdict.Judged)
	}
}

func emptyLedger(nodes ...*node) *ledger {
	l := &ledger{cluster: &cluster{}, reads: map[string][]read{}, wallets: []string{"coin:a"}}
	l.members.Store(&nodes)
	for i := range 8 {
		l.tags = append(l.tags, place{tag: "{" + str(i) + "}"})
	}
	return l
}

func exchanged(start, end time.Duration, reply value) *exchange {
	return &exchange{node: &node{}, cmds: [][]string{{"EVALSHA_RO"}}, start: start, end: end, reply: reply}
}

func commands(text string) (cmds [][]string) {
	for cmd := range strings.SplitSeq(text, ";") {
		cmds = append(cmds, strings.Fields(cmd))
	}
	return cmds
}

func commit(id string, start, acked time.Duration, values ...value) *txn {
	return &txn{id: id, mark: "mark:" + id, start: start, acked: acked, outcome: arrayOf(bulkOf("committed"), arrayOf(values...))}
}

func TestDeals(t *testing.T) {
	var l *ledger
	var data map[cell]string
	count := func(rule string, start, end time.Duration, seen ...int) func() {
		return func() {
			b := browse{rule: rule}
			for _, n := range seen {
				b.glances = append(b.glances, glance{commands("ZCARD board"), arrayOf(numberOf(n))})
			}
			l.keep("deal", read{exchange: exchanged(start, end, null), detail: b})
		}
	}
	for _, c := range []struct {
		what, rule string
		spoil      func()
	}{
		{"reads that overlap both deals", "", count("batched-reads", 0, 50, 0, 2, 1)},
		{"a pipeline that goes back", "batched-reads", count("batched-reads", 0, 50, 1, 2)},
		{"a stale read", "collection-reads", count("collection-reads", 25, 26, 0)},
		{"a read of what had not been sent", "script-reads", count("script-reads", 25, 26, 1)},
		{"half of a deal", "collection-reads", func() {
			l.keep("deal", read{exchange: exchanged(0, 50, null), detail: browse{"collection-reads", []glance{{commands("ZCARD board; LLEN queue"), arrayOf(numberOf(1), numberOf(0))}}}})
		}},
		{"a wrong count", "collections", func() { l.txns[0].outcome.Arr[1].Arr[1] = numberOf(1) }},
		{"a lost element", "collections", func() { delete(data, cell{"queue", "0"}) }},
		{"a pop of the wrong member", "scripts", func() { l.txns[1].outcome.Arr[1].Arr[0] = arrayOf(arrayOf(bulkOf("b"), bulkOf("2"))) }},
		{"a failed script that left a write", "script-undone", func() { data[cell{"mark:z"}] = "1" }},
		{"a forgotten script", "script-known", func() { l.log = append(l.log, exchanged(0, 0, value{Kind: '-', Str: "NOSCRIPT"})) }},
	} {
		l, data = emptyLedger(), map[cell]string{{"board", "b"}: "2", {"queue", "0"}: "a"}
		l.txns = []*txn{commit("x", 10, 20, bulkOf("OK"), numberOf(2), numberOf(1)), commit("y", 30, 40, arrayOf(arrayOf(bulkOf("a"), bulkOf("1")))), {kind: "doomed", mark: "mark:z"}}
		l.txns[0].kind, l.txns[0].detail = "deal", deal{cmds: commands("ZADD board 2 b 1 a"), block: true}
		l.txns[1].kind, l.txns[1].detail = "deal", deal{cmds: commands("ZPOPMIN board 1; ! RPUSH queue $"), script: true}
		c.spoil()
		breaks(t, c.what, c.rule, func() { l.checkDeals([]entry{{ID: "x"}, {ID: "y"}}, data); l.checkScripts(data) })
	}
}

func TestJobs(t *testing.T) {
	pushed, taken, lost, refusal := numberOf(1), bulkOf("job1"), value{}, value{Kind: '-', Str: "OVERLOADED"}
	for _, c := range []struct {
		what, rule     string
		chute          int
		replies        []value // to the push, and to each take
		left, finished int
	}{
		{"taken once", "", 0, []value{pushed, taken, null}, 0, 0},
		{"lost with a pop's reply", "", 0, []value{pushed, lost}, 0, 0},
		{"moved, with the reply lost", "", 2, []value{pushed, lost}, 0, 1},
		{"taken twice", "jobs", 0, []value{pushed, taken, taken}, 0, 0},
		{"taken and still there", "jobs", 0, []value{pushed, taken}, 1, 0},
		{"pushed, though refused", "jobs", 0, []value{refusal}, 1, 0},
		{"popped, though refused", "jobs", 0, []value{pushed, refusal}, 0, 0},
		{"lost in a move", "jobs", 2, []value{pushed, lost}, 0, 0},
		{"moved twice", "jobs", 2, []value{pushed, taken}, 0, 2},
	} {
		l, data := emptyLedger(), map[cell]string{}
		chute := l.chutes()[c.chute]
		for i, reply := range c.replies {
			l.reads["job"] = append(l.reads["job"], read{exchange: exchanged(0, 0, reply), detail: errand{chute.key, map[int]string{0: "job1"}[i]}})
		}
		for key, count := range map[string]int{chute.key: c.left, chute.done: c.finished} {
			for i := range count {
				data[cell{key, str(i)}] = "job1"
			}
		}
		breaks(t, c.what, c.rule, func() { l.checkJobs(data) })
	}
}

func TestMessages(t *testing.T) {
	for heard, rule := range map[string]string{
		"p#0 mark:x p#1 p#3": "", "mark:x mark:x": "published-once", "mark:z": "published-after-commit", "p#1 p#0": "published-in-order", "p#0 p#2": "published-in-order",
	} {
		w := &newsroom{ledger: emptyLedger()}
		w.txns = []*txn{commit("x", 0, 0), {mark: "mark:z"}}
		w.published.Store("p#1", exchanged(0, 0, numberOf(1)))
		w.hearings.Store("s", strings.Fields(heard))
		breaks(t, heard, rule, func() { w.check() })
	}
}

func TestFollowersOfCollections(t *testing.T) {
	l := emptyLedger()
	l.txns = []*txn{commit("x", 10, 20), commit("y", 30, 40)}
	feed := []entry{
		{"x", "1", []change{{Key: "board", Type: "zset", Field: "a", After: "5"}, {Key: "mark:x", After: "1"}}},
		{"", "2", []change{{Key: "queue", Type: "list", Field: "-7", After: "e"}}},
		{"y", "3", []change{{Key: "board", Before: omitted}, {Key: "mark:y", After: "1"}}},
	}
	middle := map[cell]string{{"board", "a"}: "5", {"mark:x"}: "1", {"queue", "0"}: "e"}
	end := map[cell]string{{"mark:x"}: "1", {"queue", "0"}: "e", {"mark:y"}: "1"}
	torn := maps.Clone(end)
	torn[cell{"board", "a"}] = "5"
	breaks(t, "the whole feed", "", func() { l.checkFeed(feed, end) })
	breaks(t, "a set that outlived its deletion", feedReplay, func() { l.checkFeed(feed, torn) })
	breaks(t, "a standby at a checkpoint", "", func() { l.checkPrefix(feed, middle, 35); l.checkPrefix(feed, end, never) })
	breaks(t, "a standby that has less than it says", "promoted", func() { l.checkPrefix(feed, middle, 45) })
	breaks(t, "a standby with half of a transaction", "promoted", func() { l.checkPrefix(feed, torn, 35) })
	breaks(t, "outcomes that fit the data", "", func() { expectOutcome(l.txns[0], middle, l.txns[0].outcome); expectOutcome(l.txns[1], middle, null) })
	breaks(t, "data without its outcome", "promoted-outcomes", func() { expectOutcome(l.txns[0], middle, null) })
	breaks(t, "an outcome without its data", "promoted-outcomes", func() { expectOutcome(l.txns[1], middle, l.txns[1].outcome) })
	breaks(t, "a true filter", "", func() { checkFilter([]entry{feed[0], feed[2]}, feed, nil) })
	cancelled, wrote := []entry{{ID: "z", Cursor: "4"}}, map[string]bool{"z": true}
	breaks(t, "writes that cancel out", "", func() { checkFilter(cancelled, cancelled, wrote) })
	breaks(t, "a filter that misses those", "feed-match", func() { checkFilter(nil, cancelled, wrote) })
	breaks(t, "a filter that shows what wrote nothing", "feed-match", func() { checkFilter(cancelled, cancelled, nil) })
	breaks(t, "no filter", "feed-match", func() { checkFilter(feed, feed, nil) })
	breaks(t, "a filter that misses a line", "feed-match", func() { checkFilter(feed[:1], feed, nil) })
	breaks(t, "a filter that cuts a line", "feed-match", func() { checkFilter([]entry{{"x", "1", feed[0].Changes[:1]}, feed[2]}, feed, nil) })
}

// parrot is a node that answers each command with the text for its name, or else with the text for "".
func parrot(t *testing.T, replies map[string]string) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for c, err := listener.Accept(); err == nil; c, err = listener.Accept() {
			go func() {
				defer c.Close()
				r := bufio.NewReader(c)
				for v, err := resp.Read(r); err == nil; v, err = resp.Read(r) {
					text, named := replies[v.At(0).Str]
					if !named {
						text = replies[""]
					}
					c.Write([]byte(strings.ReplaceAll(text, " ", "\r\n") + "\r\n"))
				}
			}()
		}
	}()
	return &node{door: door{listener.Addr().String(), make(chan *conn)}}
}

func TestProbes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	const committed, refusal = "*2 +committed *0", "-UNAVAILABLE"
	for _, c := range []struct {
		rule, right, wrong string
		probe              func(*ledger)
	}{
		{"scan-across-splits", "*2 +0 *1 +coin:a", "*2 +0 *2 +coin:a +coin:a", func(l *ledger) { l.scanWallets(r) }},
		{"upgrade-wait", committed, refusal, func(l *ledger) { l.tradeThroughUpgrade(r) }},
		{"published-after-commit", "+1", "$-1", func(l *ledger) { (&newsroom{ledger: l}).listen(r) }},
		{"standby-shut", refusal, "$-1", func(l *ledger) { (&standby{}).expectShut(l.nodes()[0]) }},
		{"serves-five", committed, refusal, func(l *ledger) {
			(&nemesis{town: &town{ledger: l}}).eachShardServes("serves-five", l.tags, l.nodes(), now()+2*time.Second)
		}},
	} {
		for reply, rule := range map[string]string{c.right: "", c.wrong: c.rule} {
			const subscribed = "+OK *3 +message +news.deals +mark:x"
			n := parrot(t, map[string]string{"": reply, "SUBSCRIBE": subscribed, "PSUBSCRIBE": subscribed})
			breaks(t, reply, rule, func() { c.probe(emptyLedger(n)) })
		}
	}
	breaks(t, "enough replicas", "", func() { expectReplicas(1, 0, func() []place { return []place{{replicas: []string{"a"}}} }) })
	breaks(t, "too few replicas", "replica-count", func() { expectReplicas(5, 0, func() []place { return []place{{replicas: []string{"a"}}} }) })
	s := &standby{cluster: &cluster{}, follower: &task{err: make(chan error, 1)}}
	breaks(t, "a follower that runs", "", func() { s.expectFollower() })
	s.follower.err <- nil
	breaks(t, "a follower that has ended", "standby-follows", func() { s.expectFollower() })
}

func TestFinalize(t *testing.T) {
	const raise, refuse, idle = `echo 2 >"$0.version"`, "exit 1", "exit 0"
	for _, c := range []struct {
		finalize string
		ready    bool
		rule     string
	}{{raise, true, ""}, {refuse, false, ""}, {raise, false, "finalize"}, {idle, true, "finalize"}, {raise + ";" + refuse, false, "finalize"}} {
		opt.bin, opt.patience = filepath.Join(t.TempDir(), "tallyport"), time.Minute
		text := "#!/bin/sh\nif [ $1 = upgrade ]; then " + c.finalize + "; exit; fi\n" +
			`v=$(cat "$0.version" || echo 1); echo "{\"version\": {\"active\": $v, \"required\": $v}}"`
		if err := os.WriteFile(opt.bin, []byte(text), 0o755); err != nil {
			t.Fatal(err)
		}
		breaks(t, c.finalize, c.rule, func() { expectVersion(&node{}, c.ready) })
	}
}
