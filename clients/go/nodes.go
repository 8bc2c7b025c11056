package tallyport

import (
	"hash/maphash"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/sigurn/crc16"
)

const (
	slotCount    = 16384
	feedPoolSize = 10000
	// A node that has failed to answer is skipped for this long, unless all the others have too.
	skipFor      = 5 * time.Second
	refreshEvery = 10 * time.Second
	// After a failure, the map is fetched again this soon, or after the second time for each of its ranges.
	refreshSoonest  = 250 * time.Millisecond
	refreshPerRange = time.Millisecond
	// Among more leaders than this, a client keeps to those of a few random slots, its homes. If every
	// client sent to every node, their packets would fill the network.
	maxRoutedNodes = 48
	homeCount      = 4
)

var slotHash = crc16.MakeTable(crc16.CRC16_XMODEM)

type node struct {
	number              int
	host                string
	redis               *redis.Client
	servedAt, skipUntil time.Time
	// silentSince is when a call was sent that got no reply. It counts only if it is after heardAt.
	silentSince time.Time
	heardAt     time.Time
	// feed is a pool apart for the change feed, whose waits could fill the other.
	feed *redis.Client
}

// nodes chooses where each request goes, for all the callers of a client.
//
// First copies go to their slot's leader if that is known, and otherwise to the preferred node. A
// request that is refused tries the others by itself, since the fault usually lies with one of its
// shards. The preferred node changes only if it did not answer, or serves nobody while another does.
type nodes struct {
	mutex     sync.Mutex
	options   redis.Options
	all       []*node
	byHost    map[string]*node
	preferred *node
	leaders   [slotCount]*node
	homes     [homeCount]int
	ranges    int
	askedAt   time.Time
	isStale   bool
}

func newNodes(hosts []string, options redis.Options) *nodes {
	n := &nodes{options: options, byHost: map[string]*node{}}
	for _, host := range hosts {
		n.named(host)
	}
	for nth := range n.homes {
		// Before Go 1.20, math/rand gives every process the same numbers.
		n.homes[nth] = int(new(maphash.Hash).Sum64() % slotCount)
	}
	n.preferred = n.all[0]
	return n
}

// named adds the node if it is new. The caller holds the mutex.
func (n *nodes) named(host string) *node {
	if n.byHost[host] == nil {
		options := n.options
		options.Addr = host
		feed := options
		feed.PoolSize = feedPoolSize
		n.byHost[host] = &node{number: len(n.all), host: host, redis: redis.NewClient(&options), feed: redis.NewClient(&feed)}
		n.all = append(n.all, n.byHost[host])
	}
	return n.byHost[host]
}

func (n *nodes) host() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.preferred.host
}

// first is the node for the first copy of a request with this ID or first key.
func (n *nodes) first(key string) *node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if leader := n.leaders[slotOf(key)]; leader != nil && time.Now().After(leader.skipUntil) {
		return leader
	}
	return n.preferred
}

func (n *nodes) count() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return len(n.all)
}

func (n *nodes) noteRefused(server *node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	server.heardAt = time.Now()
}

// noteUnanswered notes a call that has given up, and returns for how long its node has owed a reply.
func (n *nodes) noteUnanswered(server *node, sentAt time.Time) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if server.heardAt.After(sentAt) {
		return 0
	}
	if !server.silentSince.After(server.heardAt) {
		server.silentSince = sentAt
	}
	return time.Since(server.silentSince)
}

// noteFailed returns the node to try next, and whether that has just failed too.
func (n *nodes) noteFailed(failed *node, isUnreachable bool) (*node, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isStale = true
	now := time.Now()
	if isUnreachable {
		failed.skipUntil = now.Add(skipFor)
	}
	next := n.all[(failed.number+1)%len(n.all)]
	for step := range n.all {
		if other := n.all[(failed.number+1+step)%len(n.all)]; now.After(other.skipUntil) {
			next = other
			break
		}
	}
	if isUnreachable && failed == n.preferred {
		n.preferred = next
	}
	return next, !now.After(next.skipUntil)
}

// noteServed takes the time at which the request first failed, which is zero if it never did.
func (n *nodes) noteServed(server *node, firstFailedAt time.Time) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	server.servedAt = time.Now()
	server.heardAt = server.servedAt
	if n.preferred.servedAt.Before(firstFailedAt) {
		n.preferred = server
	}
}

// beginRefresh says whether this caller is to fetch the map. The next refresh is timed from this one,
// even if it fails.
func (n *nodes) beginRefresh() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	age := time.Since(n.askedAt)
	if age < refreshSoonest || age < refreshPerRange*time.Duration(n.ranges) || age < refreshEvery && !n.isStale {
		return false
	}
	n.askedAt, n.isStale = time.Now(), false
	return true
}

func (n *nodes) adopt(ranges []redis.ClusterSlot) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.ranges = len(ranges)
	distinct := map[*node]bool{}
	for _, slots := range ranges {
		if len(slots.Nodes) == 0 || slots.Start < 0 || slots.End >= slotCount {
			continue
		}
		leader := n.named(slots.Nodes[0].Addr)
		distinct[leader] = true
		for slot := slots.Start; slot <= slots.End; slot++ {
			n.leaders[slot] = leader
		}
	}
	if len(distinct) > maxRoutedNodes {
		leaders := n.leaders
		for slot := range leaders {
			n.leaders[slot] = leaders[n.homes[slot%homeCount]]
		}
	}
}

func (n *nodes) close() (first error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, each := range n.all {
		for _, pool := range []*redis.Client{each.redis, each.feed} {
			if err := pool.Close(); first == nil {
				first = err
			}
		}
	}
	return first
}

func slotOf(key string) int {
	return int(crc16.Checksum([]byte(hashTag(key)), slotHash)) % slotCount
}

// hashTag is the part of a key that decides where it lives, by Redis Cluster's rule.
func hashTag(key string) string {
	_, rest, _ := strings.Cut(key, "{")
	if tag, _, isClosed := strings.Cut(rest, "}"); isClosed && tag != "" {
		return tag
	}
	return key
}
