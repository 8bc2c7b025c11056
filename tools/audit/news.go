package main

// Publishing and subscribing. Deals publish their marks, and plain publishers number their messages.

import (
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"tallyport-audit/resp"
)

type newsroom struct {
	*ledger
	published sync.Map // each numbered message whose PUBLISH was answered
	hearings  sync.Map // the messages that each subscriber's connection got, in order, by its name
}

// publish sends numbered messages down one connection.
func (w *newsroom) publish(r *rand.Rand) {
	p := w.openPipe(oneOf(r, w.nodes()), ordered, 8, false)
	defer p.close()
	for i := 0; i < 300 && !p.broken.Load(); i++ {
		message := p.name + "#" + str(i)
		p.post([][]string{{"PUBLISH", "news.numbers", message}}, func(e *exchange) {
			if answered(e.reply) {
				w.published.Store(message, e)
			}
		})
		if r.IntN(4) == 0 {
			time.Sleep(upTo(r, 100*time.Millisecond))
		}
	}
}

// listen subscribes for some seconds. As soon as it hears of a deal, it reads the deal's mark through any node.
func (w *newsroom) listen(r *rand.Rand) {
	n := oneOf(r, w.nodes())
	via := n.dial()
	defer via.close()
	if !answered(via.do(oneOf(r, [][]string{{"SUBSCRIBE", "news.deals", "news.numbers"}, {"PSUBSCRIBE", "news.*"}})...)) {
		return
	}
	var heard []string
	var readers sync.WaitGroup
	defer readers.Wait()
	via.SetReadDeadline(time.Now().Add(2*time.Second + upTo(r, 6*time.Second)))
	for v, err := resp.Read(via.r); err == nil; v, err = resp.Read(via.r) {
		if !strings.HasSuffix(v.At(0).Str, "message") {
			continue
		}
		message, reader := v.At(len(v.Arr)-1).Str, oneOf(r, w.nodes())
		if heard = append(heard, message); strings.HasPrefix(message, "mark:") {
			readers.Go(func() {
				if e := w.call(reader, nil, []string{"GET", message}); answered(e.reply) {
					expect(e.reply.Str == "1", "published-after-commit", "a subscriber of %s had heard of it: %v", n.name, e)
				}
			})
		}
	}
	w.hearings.Store(n.name+"/"+str(w.seq.Add(1)), heard)
}

func (w *newsroom) check() (messages int) {
	byMark := map[string]*txn{}
	for _, t := range w.txns {
		byMark[t.mark] = t
	}
	for name, heard := range w.hearings.Range {
		seen, last := map[string]bool{}, map[string]int64{}
		for _, message := range heard.([]string) {
			messages++
			expect(!seen[message], "published-once", "subscriber %s heard %s twice: %v", name, message, byMark[message])
			seen[message] = true
			publisher, text, numbered := strings.Cut(message, "#")
			if t := byMark[message]; !numbered {
				expect(t != nil && committed(t.outcome), "published-after-commit", "subscriber %s heard %s, which did not commit: %v", name, message, t)
				continue
			}
			number := bulkOf(text).Int()
			if before, ok := last[publisher]; ok {
				expect(number >= before, "published-in-order", "subscriber %s heard %s after number %d", name, message, before)
				for missed := before + 1; missed < number; missed++ {
					e, sent := w.published.Load(publisher + "#" + str(missed))
					expect(!sent, "published-in-order", "subscriber %s heard %s straight after number %d, and was not closed: %v", name, message, before, e)
				}
			}
			last[publisher] = number
		}
	}
	return messages
}
