package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"time"
)

// together has every feature in play at once. Shards split throughout, while the acts of operator.go follow each other.
func together() func() string {
	names := flag.String("acts", everyAct, "what happens, in this order")
	think := flag.Duration("think", 40*time.Millisecond, "longest pause between a writer's transactions")
	rate := flag.Int("surge", 5000, "requests a second in a rush for hot keys")
	delay := flag.Duration("delay", 0, "added to every link between nodes, each way; it widens races")
	return func() string {
		plan := strings.Split(*names, ",")
		if opt.nodes < 5 || slices.ContainsFunc(plan, func(name string) bool { return acts[name] == nil }) {
			die("need -nodes 5 or more, and -acts from %s", everyAct)
		}
		c := startCluster("n", opt.nodes, opt.shards, true)
		c.network.length.Store(int64(*delay))
		feed := c.follow()
		filter := &consumer{part: words("MATCH board* MATCH inv:* BLOCK 200"), cursor: c.bulk(1, func(int) []string { return words("CHANGES NOW") })[0].At(0).Str}
		l := newLedger(c, 32)
		l.stockInventories()
		l.openStalls()
		m := &nemesis{town: newTown(l), r: newRand("nemesis", 0), surgeRate: *rate}
		news := &newsroom{ledger: l}
		await("the backup's snapshot", func() error {
			return unless(bytes.Contains(feed.backup.printed(), []byte("backed up")), "see backup.log")
		})
		sudden, planned := startStandby("sudden"), startStandby("planned")

		stops := []func(){m.everydayLoad(16, 6, *think)}
		keepUp := func(name string, count int, pause time.Duration, step func(*rand.Rand)) {
			stops = append(stops, loops(name, count, func(r *rand.Rand) { step(r); time.Sleep(upTo(r, pause)) }))
		}
		keepUp("deal", 16, *think, func(r *rand.Rand) { l.submit(r, l.anyDeal(r)) })
		keepUp("browse", 6, *think, l.browseStalls)
		keepUp("errand", 6, 2**think, l.runErrands)
		keepUp("scan", 1, time.Second, l.scanWallets)
		keepUp("split", 1, 8*time.Second, func(r *rand.Rand) { l.split(oneOf(r, l.nodes()), oneOf(r, l.wallets), r.IntN(3) == 0) })
		keepUp("publish", 2, *think, news.publish)
		keepUp("listen", 4, *think, news.listen)
		keepUp("filter", 1, 0, func(r *rand.Rand) { filter.step(oneOf(r, l.nodes())) })
		for _, name := range plan {
			time.Sleep(time.Second)
			logf("%s", name)
			acts[name](m)
			exercised(name)
		}
		// One standby loses its follower with the first region, amid trades.
		sudden.spare()
		sudden.follower.signal(syscall.SIGKILL)
		sudden.promote("--now")
		stops = append(stops, planned.spare)
		parallel(len(stops), func(i int) { stops[i]() })
		m.awaitCalm()
		kill(l.nodes()...)
		l.start(l.nodes()...)
		l.awaitHealthy()
		state, err := l.nodes()[0].status()
		must(err)
		splits := state.Shards.Total - opt.shards
		addTotal("splits", splits)

		logf("checking %d requests and %d IDs", len(l.log), len(l.txns))
		l.verify()
		l.checkAdds()
		l.checkTrades()
		l.checkSkew()
		l.checkCounters(&m.troubles)
		enough("operations checked by Porcupine", l.checkRegisters(), 200)
		m.checkAftermath()
		filter.catchUp(c)
		lines, data := feed.check(l)
		deals, jobs := l.checkDeals(lines, data), l.checkJobs(data)
		l.checkScripts(data)
		checkFilter(filter.lines, lines, deals)
		enough("messages heard", news.check(), 500)
		planned.promote()
		planned.upTo = never // the backup made a last checkpoint, so nothing may be lost
		parallel(2, func(i int) { []*standby{sudden, planned}[i].check(l, lines) })
		enough("splits", splits, len(plan)/2)
		enough("deals", len(deals), 100*len(plan))
		enough("reads of stalls", len(l.reads["deal"]), 50*len(plan))
		enough("jobs taken", jobs, 50*len(plan))
		return fmt.Sprintf("%d acts, %d splits, %d requests, %d lines of the feed, %d deals, %d reads of stalls, %d jobs", len(plan), splits, len(l.log), len(lines), len(deals), len(l.reads["deal"]), jobs)
	}
}

// scanWallets goes slowly through all keys, asking any node for each page, so that splits and faults come between pages.
func (l *ledger) scanWallets(r *rand.Rand) {
	seen, start := map[string]int{}, now()
	for cursor := "0"; now() < start+20*time.Second; time.Sleep(upTo(r, 100*time.Millisecond)) {
		page := l.call(oneOf(r, l.nodes()), nil, words("SCAN %s MATCH coin:* COUNT 5000", cursor)).reply
		if !answered(page) {
			continue
		}
		for _, key := range page.At(1).Arr {
			seen[key.Str]++
		}
		if cursor = page.At(0).Str; cursor == "0" {
			for _, w := range l.wallets {
				expect(seen[w] == 1, "scan-across-splits", "a scan from %v to %v returned %s %d times", start, now(), w, seen[w])
			}
			return
		}
	}
}

// checkFilter checks that the consumer with MATCH got just the lines that wrote to a board or an inventory, each of them whole.
// Only the model knows of the writes that cancelled out.
func checkFilter(got, feed []entry, wroteBoard map[string]bool) {
	want := slices.DeleteFunc(slices.Clone(feed), func(e entry) bool {
		return !wroteBoard[e.ID] && !slices.ContainsFunc(e.Changes, func(c change) bool { return strings.HasPrefix(c.Key, "board") || strings.HasPrefix(c.Key, "inv:") })
	})
	expectSame("feed-match", "the filtered feed", got, want)
	for i := 0; i < min(len(got), len(want)) && got[i].Cursor == want[i].Cursor; i++ {
		expect(reflect.DeepEqual(got[i], want[i]), "feed-match", "the filtered feed has %v for %v", got[i], want[i])
	}
}
