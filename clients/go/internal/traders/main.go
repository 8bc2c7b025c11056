// The Go twin of clients/tests/traders.py, which describes what it does.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"tallyport"
)

func main() {
	options := tallyport.Options{Patience: 2 * time.Minute}
	var words []string
	for _, word := range os.Args[1:] {
		if word == "--routed" {
			options.Routed = true
		} else {
			words = append(words, word)
		}
	}
	count, err := strconv.Atoi(words[0])
	check(err)
	client, err := tallyport.NewClient(words[1:], options)
	check(err)
	var isDone atomic.Bool
	var traders sync.WaitGroup
	for caller := 0; caller < count; caller++ {
		traders.Add(1)
		go func(caller int) {
			defer traders.Done()
			payer := fmt.Sprintf("go:%d:payer:{p%d}", caller, caller)
			payee := fmt.Sprintf("go:%d:payee:{p%d}", caller, caller+1)
			for !isDone.Load() {
				outcome, err := client.Run(context.Background(), tallyport.Near(payer).Add(payer, -1).Add(payee, 1))
				check(err)
				fmt.Println(caller, map[bool]string{true: "committed", false: "aborted"}[outcome.Committed], client.Host())
				time.Sleep(10 * time.Millisecond)
			}
		}(caller)
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	check(err)
	isDone.Store(true)
	traders.Wait()
	check(client.Close())
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
