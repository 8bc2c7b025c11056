// Prints what each lock or rate limiter allows: see clients/tests/test_locks.py.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"
)

func allowed(err error) int {
	if err != nil {
		return 0
	}
	return 1
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1]})

	mutexes := redsync.New(goredis.NewPool(client))
	first, second := mutexes.NewMutex("go-mutex"), mutexes.NewMutex("go-mutex", redsync.WithTries(1))
	one, two := allowed(first.Lock()), allowed(second.Lock())
	must(first.Extend())
	must(first.Unlock())
	fmt.Println("redsync", one, two, allowed(second.Lock()))

	lock := must(redislock.Obtain(ctx, client, "go-lock", time.Minute, nil))
	_, held := redislock.Obtain(ctx, client, "go-lock", time.Minute, nil)
	must(0, lock.Refresh(ctx, time.Minute, nil))
	must(0, lock.Release(ctx))
	_, released := redislock.Obtain(ctx, client, "go-lock", time.Minute, nil)
	fmt.Println("redislock", 1, allowed(held), allowed(released))

	limiter := redis_rate.NewLimiter(client)
	hit := func() int { return must(limiter.Allow(ctx, "go", redis_rate.PerHour(2))).Allowed }
	fmt.Println("redis_rate", hit(), hit(), hit())
}
