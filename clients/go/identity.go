package tallyport

import (
	"context"
	"errors"
	"regexp"
	"sync"

	"github.com/redis/go-redis/v9"
)

var clusterID = regexp.MustCompile(`(?m)^cluster_id:\w+`)

// An identity keeps a client with one cluster, though another may come to answer at one of its
// addresses. The cluster is that of the first node to answer.
type identity struct {
	once sync.Once
	id   string
}

// check fails a new connection unless it leads to a member.
func (i *identity) check(ctx context.Context, connection *redis.Conn) error {
	info, err := connection.Info(ctx, "server").Result()
	if err != nil {
		return err
	}
	id := clusterID.FindString(info)
	if id == "" {
		return errors.New("the node is in no cluster")
	}
	i.once.Do(func() { i.id = id })
	if id != i.id {
		return errors.New("another cluster, or a copy of this one, answers at a node's address")
	}
	return nil
}
