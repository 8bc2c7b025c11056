package main

// Deals are transactions with IDs on sorted sets and lists. They share no counter that would make them take turns.
// The feed gives their order, in which the model must give every reply that they got.

import (
	"cmp"
	"crypto/sha1"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"time"
)

const stalls = 12

var (
	stallSkew      = newZipf(stalls, 1)
	interpreterSHA = fmt.Sprintf("%x", sha1.Sum([]byte(interpreter)))
)

type deal struct {
	cmds          [][]string
	script, block bool
}

// replies takes the replies to its commands out of its outcome.
func (d deal) replies(outcome value) []value {
	values := outcome.At(1).Arr
	if d.block {
		values = values[min(1, len(values)):]
	}
	if d.script {
		return arrayOf(values...).At(0).Arr
	}
	return values[:min(len(d.cmds), len(values))]
}

// A browse is reads of stalls. Each glance sees one moment, which is no earlier than that of the glance before it.
type browse struct {
	rule    string
	glances []glance
}

type glance struct {
	cmds [][]string
	seen value
}

// Every third stall is large enough for its set to take many rows, and to be deleted without being loaded.
func (l *ledger) stall(i int) stall { return stall{l.tags[2*i].tag, []int{20, 3000, 100}[i%3]} }

func (l *ledger) openStalls() {
	l.bulk(1, func(int) []string { return []string{"SCRIPT", "LOAD", interpreter} })
	parallel(stalls, func(i int) {
		r := newRand("stall", i)
		l.submit(r, l.newDeal(r, "deal", l.stall(i), deal{cmds: l.stall(i).restock(r), block: true}, false))
	})
}

// pickStalls returns one stall twice, half of the time.
func (l *ledger) pickStalls(r *rand.Rand) []stall {
	a := l.stall(stallSkew.draw(r))
	return []stall{a, oneOf(r, []stall{a, l.stall(stallSkew.draw(r))})}
}

func commandsFor(r *rand.Rand, at []stall, count int, patterns ...[]string) (cmds [][]string) {
	for range count {
		i := r.IntN(2)
		cmds = append(cmds, at[i].command(r, at[1-i], oneOf(r, patterns)...))
	}
	return cmds
}

// asScript has the interpreter run commands. One call in four declares only its first key.
func asScript(r *rand.Rand, suffix string, clause bool, cmds [][]string) []string {
	var keys, lines []string
	for _, cmd := range cmds {
		for _, word := range cmd {
			if (strings.HasPrefix(word, "board") || strings.HasPrefix(word, "queue")) && !slices.Contains(keys, word) {
				keys = append(keys, word)
			}
		}
		lines = append(lines, strings.Join(cmd, " "))
	}
	if r.IntN(4) == 0 {
		keys = keys[:1]
	}
	if clause {
		lines = slices.Insert(lines, 0, str(len(lines)))
	}
	call := []string{"EVALSHA" + suffix, interpreterSHA, str(len(keys))}
	if r.IntN(50) == 0 {
		call[0], call[1] = "EVAL"+suffix, interpreter
	}
	return slices.Concat(call, keys, lines)
}

// newDeal makes the transaction. One of the kind "doomed" fails after its writes. One that announces itself publishes its mark.
func (l *ledger) newDeal(r *rand.Rand, kind string, home stall, d deal, announce bool) *txn {
	t, cmds := l.newTxn(kind, mostly(r, home.tag), home.tag, d, nil), slices.Clone(d.cmds)
	if announce && d.script {
		cmds = append(cmds, []string{"!", "PUBLISH", "news.deals", t.mark})
	} else if announce && d.block {
		cmds = append(cmds, []string{"PUBLISH", "news.deals", t.mark})
	}
	if kind == "doomed" {
		cmds = append(cmds, []string{"FAIL"})
	}
	if d.script {
		cmds = [][]string{asScript(r, "", !d.block, cmds)}
	}
	if d.block {
		return t.asBlock(cmds...)
	}
	clauses := slices.DeleteFunc(slices.Concat(cmds...), func(word string) bool { return word == "!" })
	t.cmds[0] = slices.Insert(t.cmds[0], 2, clauses...)
	return t
}

func (l *ledger) anyDeal(r *rand.Rand) *txn {
	at, kind, d := l.pickStalls(r), "deal", deal{block: true}
	switch dice := r.IntN(1000); {
	case dice < 3:
		d.cmds = commandsFor(r, at, 1, shelfClears)
	case dice < 6:
		d.cmds = append(commandsFor(r, at, r.IntN(2), shelfClears), at[0].restock(r)...)
	case dice < 40:
		d.cmds = commandsFor(r, at, 1+r.IntN(3), shelfMoves, shelfWrites)
	case dice < 400:
		d.cmds = commandsFor(r, at, 1+r.IntN(4), shelfWrites, shelfWrites, shelfReads)
	case dice < 550:
		d = deal{cmds: commandsFor(r, at, 1+r.IntN(4), shelfClauses)}
	default:
		d = deal{append(commandsFor(r, at, 1+r.IntN(2), shelfWrites, shelfReads), commandsFor(r, at, 1+r.IntN(2), shelfFollowUp)...), true, r.IntN(2) == 0}
		if dice >= 960 {
			kind = "doomed"
		}
	}
	return l.newDeal(r, kind, at[0], d, r.IntN(4) == 0)
}

// browseStalls reads by a block, a script, a pipeline or a pinned snapshot.
func (l *ledger) browseStalls(r *rand.Rand) {
	n, cmds := oneOf(r, l.nodes()), commandsFor(r, l.pickStalls(r), 1+r.IntN(6), shelfReads)
	once := func(rule string, request ...[]string) {
		e := l.callAt(n, r.IntN(3) == 0, request)
		l.keep("deal", read{exchange: e, detail: browse{rule, []glance{{cmds, e.reply}}}})
	}
	switch dice := r.IntN(200); {
	case dice < 60:
		once("collection-reads", slices.Concat([][]string{{"MULTI"}}, cmds, [][]string{{"EXEC"}})...)
	case dice < 120:
		once("script-reads", asScript(r, "_RO", false, cmds))
	case dice < 199:
		p, b, whole := l.openPipe(n, ordered, 32, r.IntN(3) == 0), browse{rule: "batched-reads"}, &exchange{node: n, start: now()}
		for _, cmd := range append(cmds, commandsFor(r, l.pickStalls(r), r.IntN(12), shelfReads)...) {
			p.post([][]string{cmd}, func(e *exchange) {
				if answered(e.reply) {
					b.glances = append(b.glances, glance{e.cmds, arrayOf(e.reply)})
					whole.cmds, whole.end, whole.reply = append(whole.cmds, cmd), e.end, arrayOf(append(whole.reply.Arr, e.reply)...)
				}
			})
		}
		p.close()
		l.keep("deal", read{exchange: whole, detail: b})
	default:
		via := n.dial()
		defer via.close()
		whole := *l.call(n, via, []string{"SNAPSHOT", "BEGIN"})
		for i := 0; i < len(cmds) && answered(whole.reply); i++ {
			time.Sleep(upTo(r, 300*time.Millisecond))
			if v := l.call(n, via, cmds[i]).reply; answered(v) {
				whole.cmds, whole.reply = append(whole.cmds, cmds[i]), arrayOf(append(whole.reply.Arr, v)...)
			} else {
				whole.reply = v
			}
		}
		l.keep("deal", read{exchange: &whole, detail: browse{"snapshot", []glance{{cmds, whole.reply}}}})
	}
}

// furthest returns a function that says how many deals a state needs, to have each one whose time is before a moment.
func furthest(deals []*txn, when func(*txn) time.Duration) func(time.Duration) int {
	earliest := make([]time.Duration, len(deals)+1) // of this deal and all after it
	earliest[len(deals)] = never
	for i, t := range slices.Backward(deals) {
		earliest[i] = min(when(t), earliest[i+1])
	}
	return func(moment time.Duration) int {
		return sort.Search(len(deals), func(i int) bool { return earliest[i] >= moment })
	}
}

// checkDeals replays the deals in the feed's order. Each read must match a state that has every deal
// which was acknowledged before it, and whose last deal had been sent by its end. It says of each deal whether it wrote to a board.
func (l *ledger) checkDeals(feed []entry, data map[cell]string) (wroteBoard map[string]bool) {
	wroteBoard = map[string]bool{}
	byID := map[string]*txn{}
	for _, t := range l.commits("deal") {
		byID[t.id] = t
	}
	var deals []*txn
	for _, e := range feed {
		if t := byID[e.ID]; t != nil {
			deals = append(deals, t)
		}
	}
	acked := furthest(deals, func(t *txn) time.Duration { return t.acked })
	sent := furthest(deals, func(t *txn) time.Duration { return t.start })
	waiting := slices.SortedFunc(slices.Values(l.reads["deal"]), func(a, b read) int { return cmp.Compare(a.start, b.start) })
	model, open := newShelves(), []read(nil)
	for done := 0; ; done++ {
		for ; len(waiting) > 0 && acked(waiting[0].start) <= done; waiting = waiting[1:] {
			open = append(open, waiting[0])
		}
		var unmatched []read
		for _, rd := range open {
			b := rd.detail.(browse)
			for len(b.glances) > 0 && arrayOf(model.run(b.glances[0].cmds)...).String() == b.glances[0].seen.String() {
				b.glances = b.glances[1:]
			}
			if rd.detail = b; len(b.glances) == 0 {
				exercised(b.rule)
			} else if done < sent(rd.end) {
				unmatched = append(unmatched, rd)
			} else {
				expect(false, b.rule, "no state from deal %d to deal %d gives %v in its turn, and the last gives %v: %v", acked(rd.start), done, b.glances[0], model.run(b.glances[0].cmds), rd.exchange)
			}
		}
		if open = unmatched; done == len(deals) {
			break
		}
		t, d := deals[done], deals[done].detail.(deal)
		edits := *model.edits
		want := arrayOf(model.run(d.cmds)...).String()
		wroteBoard[t.id] = *model.edits > edits
		expect(arrayOf(d.replies(t.outcome)...).String() == want, map[bool]string{false: "collections", true: "scripts"}[d.script], "as deal %d in the feed's order, it should have got %s: %v", done+1, want, t)
	}
	held := maps.Clone(data)
	maps.DeleteFunc(held, func(at cell, _ string) bool {
		return !strings.HasPrefix(at[0], "board") && !strings.HasPrefix(at[0], "queue")
	})
	expectData("collections", "the cluster", held, model.cells())
	return wroteBoard
}

// checkScripts checks that scripts which failed left nothing, and that the one which was loaded was never unknown.
func (l *ledger) checkScripts(data map[cell]string) {
	for _, t := range l.txns {
		if t.kind == "doomed" {
			expect(!committed(t.outcome) && data[cell{t.mark}] == "", "script-undone", "its script failed, yet it took effect: %v", t)
		}
	}
	for _, e := range l.log {
		if e.reply.Code() == "NOSCRIPT" || e.cmds[0][0] == "EVALSHA_RO" {
			expect(e.reply.Code() != "NOSCRIPT", "script-known", "%v", e)
		}
	}
}
