// go-redis, with its default settings. ../README.md explains the lines.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sort"
	"strings"

	"github.com/redis/go-redis/v9"
)

func words(command string) (all []any) {
	for _, word := range strings.Fields(command) {
		all = append(all, word)
	}
	return all
}

func run(ctx context.Context, client *redis.Client, how, rest string) (any, error) {
	batch := client.Pipeline()
	switch how {
	case "send":
		return client.Do(ctx, words(rest)...).Result()
	case "hash":
		fields, err := client.HGetAll(ctx, rest).Result()
		var pairs []string
		for field, value := range fields {
			pairs = append(pairs, field+"="+value)
		}
		sort.Strings(pairs)
		return pairs, err
	case "block":
		batch = client.TxPipeline()
	}
	for _, command := range strings.Split(rest, "; ") {
		batch.Do(ctx, words(command)...)
	}
	done, err := batch.Exec(ctx)
	var replies []any
	for _, command := range done {
		replies = append(replies, command.(*redis.Cmd).Val())
	}
	return replies, err
}

func main() {
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1]})
	for _, line := range os.Args[2:] {
		how, rest, _ := strings.Cut(line, " ")
		reply, err := run(context.Background(), client, how, rest)
		var refusal redis.Error
		switch {
		case err == nil || err == redis.Nil:
			fmt.Println(strings.ReplaceAll(fmt.Sprint(reply), "<nil>", "nil"))
		case errors.As(err, &refusal):
			fmt.Println("error", strings.Fields(err.Error())[0])
		default:
			fmt.Println("lost")
		}
	}
}
