// go-redis's ways of going over all keys of a cluster. ../../README.md explains what it does.
package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/redis/go-redis/v9"
)

var ctx = context.Background()

func scanMasters(client *redis.ClusterClient) (keys []string, err error) {
	var lock sync.Mutex
	err = client.ForEachMaster(ctx, func(ctx context.Context, master *redis.Client) error {
		lock.Lock()
		defer lock.Unlock()
		scan := master.Scan(ctx, 0, "*", 20).Iterator()
		for scan.Next(ctx) {
			keys = append(keys, scan.Val())
		}
		return scan.Err()
	})
	return keys, err
}

func run(client *redis.ClusterClient, way string) (any, error) {
	switch way {
	case "scan":
		keys, err := scanMasters(client)
		return strings.Join(keys, " "), err
	case "keys":
		// This asks any one master.
		keys, err := client.Keys(ctx, "*").Result()
		return strings.Join(keys, " "), err
	}
	return client.DBSize(ctx).Result()
}

func main() {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:], ClientName: os.Getenv("CLIENT_NAME")})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if found, err := run(client, lines.Text()); err != nil {
			fmt.Println("error", err)
		} else {
			fmt.Println(found)
		}
	}
}
