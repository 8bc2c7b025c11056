// go-redis in cluster mode, with its default settings. ../../README.md explains what it does.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

var notFinal = regexp.MustCompile("^(UNAVAILABLE|OVERLOADED|UNKNOWN) ")

// insist sends a command until its answer is final.
func insist(client *redis.ClusterClient, words ...any) any {
	for {
		reply, err := client.Do(context.Background(), words...).Result()
		var refusal redis.Error
		if err == nil {
			return reply
		} else if errors.As(err, &refusal) && !notFinal.MatchString(err.Error()) {
			panic(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func trade(client *redis.ClusterClient, caller int, isDone *atomic.Bool) {
	payer := fmt.Sprintf("go-redis:%d:payer:{p%d}", caller, caller)
	payee := fmt.Sprintf("go-redis:%d:payee:{p%d}", caller, caller+1)
	for count := 1; !isDone.Load(); count++ {
		id := fmt.Sprintf("{p%d}go-redis:%d", caller, count)
		ending := insist(client, "TXN", id, "ADD", payer, -1, "ADD", payee, 1).([]any)[0]
		if insist(client, "GET", payee) != strconv.Itoa(count) {
			ending = "misread"
		}
		client.Append(context.Background(), payer+":log", fmt.Sprint(count, ","))
		fmt.Println(caller, ending, "-")
		time.Sleep(10 * time.Millisecond)
	}
}

func main() {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[2:3]})
	callers, _ := strconv.Atoi(os.Args[1])
	var isDone atomic.Bool
	var running sync.WaitGroup
	for caller := 0; caller < callers; caller++ {
		running.Add(1)
		go func(caller int) {
			defer running.Done()
			trade(client, caller, &isDone)
		}(caller)
	}
	io.ReadAll(os.Stdin)
	isDone.Store(true)
	running.Wait()
}
