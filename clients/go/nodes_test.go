package tallyport

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"
)

func TestAmongManyNodesAClientKeepsToAFewAndLeavesOneThatLeadsNothing(t *testing.T) {
	nodes := newNodes([]string{"127.0.0.1:1"}, redis.Options{})
	used := func(count int, weak string) map[string]bool {
		var ranges []redis.ClusterSlot
		for nth := 0; nth < 512; nth++ {
			host := fmt.Sprintf("127.0.0.1:%d", 1+nth%count)
			if host == weak {
				host = "127.0.0.1:999"
			}
			ranges = append(ranges, redis.ClusterSlot{Start: nth * 32, End: nth*32 + 31, Nodes: []redis.ClusterNode{{Addr: host}}})
		}
		nodes.adopt(ranges)
		hosts := map[string]bool{}
		for nth := 0; nth < 5000; nth++ {
			hosts[nodes.first(fmt.Sprint("key", nth)).host] = true
		}
		return hosts
	}
	equal(t, len(used(48, "")), 48)
	homes := used(100, "")
	equal(t, len(homes) <= homeCount, true)
	equal(t, used(100, ""), homes)
	weak := nodes.first("key0").host
	delete(homes, weak)
	homes["127.0.0.1:999"] = true
	equal(t, used(100, weak), homes)
}
