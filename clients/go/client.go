// Package tallyport runs transactions exactly once, on whichever node of a Tallyport cluster answers.
package tallyport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	defaultPatience = 30 * time.Second
	defaultPoolSize = 256
	// A node answers within 3 seconds, so one that is silent for this long is frozen or cut off.
	silence = 5 * time.Second
	// A node that is cut off may not know a new password, so up to this many are asked.
	maxLogins = 5
	// A longer wait for the change feed could make a healthy node look frozen.
	maxBlockMs = 2000
)

var (
	notFinal = regexp.MustCompile(`^(UNAVAILABLE|OVERLOADED|UNKNOWN|ERR max number of clients)\b`)
	badLogin = regexp.MustCompile(`^(NOAUTH|WRONGPASS)\b`)
	// Like a refused login, these say nothing of a copy that went out before, which may yet commit.
	ofOneCopy = regexp.MustCompile(`^(NOPERM|NOSCRIPT|ERR script|ERR Error compiling script|ERR every master)`)
	// These would change a pooled connection for its later callers, or leave them a reply.
	unshareable = regexp.MustCompile(
		`(?i)^(ASYNC|AUTH|CLIENT|DISCARD|EXEC|HELLO|MULTI|QUIT|RESET|SNAPSHOT|TXID|(UN)?WATCH|[PS]?(UN)?SUBSCRIBE)$`)
)

// ErrClosed is returned by calls that begin after Close.
var ErrClosed = errors.New("tallyport: the client is closed")

// An UnsettledError says that no final answer came in time, so a transaction may or may not have
// committed. Run the same transaction again, or ask for its outcome.
type UnsettledError struct {
	// Cause is the last failure.
	Cause error
}

func (e *UnsettledError) Error() string { return "tallyport: no final answer: " + e.Cause.Error() }
func (e *UnsettledError) Unwrap() error { return e.Cause }

// Options are all optional.
type Options struct {
	Username, Password string
	TLS                *tls.Config
	// Patience is how long to go on resending, unless the context ends sooner. The default is 30 seconds.
	Patience time.Duration
	// PoolSize is the most requests in flight to one node, apart from CHANGES. The default is 256.
	PoolSize int
	// RetryBudget may be given to several clients, to limit their resends together.
	RetryBudget *RetryBudget
	// Routed sends each request straight to the leader of its ID or first key. The hosts must be
	// cluster-mode ports, from which the client learns the other nodes.
	Routed bool
}

// A Client is for one cluster, and all of a process's goroutines share it.
type Client struct {
	options  Options
	nodes    *nodes
	mutex    sync.Mutex
	isClosed bool
	calls    sync.WaitGroup
}

// NewClient takes the "HOST:PORT" client addresses of any of the nodes, which are tried in order.
// The client connects when it is first used.
func NewClient(hosts []string, options Options) (*Client, error) {
	if len(hosts) == 0 {
		return nil, errors.New(`tallyport: hosts needs at least one "HOST:PORT"`)
	}
	for _, host := range hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			return nil, fmt.Errorf("tallyport: %w", err)
		}
	}
	if options.Patience < 0 || options.PoolSize < 0 {
		return nil, errors.New("tallyport: Patience and PoolSize cannot be negative")
	}
	if options.Patience == 0 {
		options.Patience = defaultPatience
	}
	if options.PoolSize == 0 {
		options.PoolSize = defaultPoolSize
	}
	if options.RetryBudget == nil {
		options.RetryBudget = &RetryBudget{}
	}
	connections := redis.Options{
		Username: options.Username, Password: options.Password, TLSConfig: options.TLS,
		PoolSize: options.PoolSize, Protocol: 2, DisableIdentity: true,
		DialTimeout: silence, ReadTimeout: silence, ContextTimeoutEnabled: true,
		// go-redis would resend to the same node, and past the budget.
		MaxRetries: -1,
	}
	if options.Routed || len(hosts) > 1 {
		connections.OnConnect = new(identity).check
	}
	return &Client{options: options, nodes: newNodes(hosts, connections)}, nil
}

// Host is the node in use, to which first copies go unless they are routed.
func (c *Client) Host() string { return c.nodes.host() }

// Run runs a transaction exactly once, however often it has to be sent. An abort is not an error.
func (c *Client) Run(ctx context.Context, transaction Transaction) (Outcome, error) {
	return c.settle(ctx, transaction.Command())
}

// Outcome is the final outcome of an ID. One that has none yet is fenced, and can then never commit.
func (c *Client) Outcome(ctx context.Context, id string) (Outcome, error) {
	return c.settle(ctx, []any{"OUTCOME", id})
}

// Peek is the outcome of an ID if it has one. It fences nothing, so an ID with none may yet commit.
func (c *Client) Peek(ctx context.Context, id string) (outcome Outcome, isSettled bool, err error) {
	reply, err := c.call(ctx, []any{"PEEK", id})
	if err != nil || reply == nil {
		return Outcome{}, false, err
	}
	outcome, err = toOutcome(reply)
	return outcome, err == nil, err
}

// Insist sends a command that is harmless to repeat, such as a read, until its answer is final.
// The reply is a string, an int64, a []any of replies, or nil for a missing value.
func (c *Client) Insist(ctx context.Context, name string, arguments ...any) (any, error) {
	if unshareable.MatchString(name) {
		return nil, fmt.Errorf("tallyport: %s needs a connection of its own", name)
	}
	for _, argument := range arguments {
		switch argument.(type) {
		case string, []byte, int, int32, int64, uint, uint32, uint64, float64:
		default:
			return nil, fmt.Errorf("tallyport: an argument is a %T, and not a string, bytes or a number", argument)
		}
	}
	command := append([]any{name}, arguments...)
	if strings.EqualFold(name, "CHANGES") {
		shortenWait(command)
	}
	return c.call(ctx, command)
}

func shortenWait(command []any) {
	for at := 1; at < len(command); at++ {
		wait, err := strconv.ParseUint(text(command[at]), 10, 64)
		if err == nil && strings.EqualFold(text(command[at-1]), "BLOCK") && (wait == 0 || wait > maxBlockMs) {
			command[at] = maxBlockMs
		}
	}
}

// Close takes no further calls, waits for those that are under way, and closes the connections.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.calls.Wait()
	return c.nodes.close()
}

func (c *Client) settle(ctx context.Context, command []any) (Outcome, error) {
	reply, err := c.call(ctx, command)
	if err != nil {
		return Outcome{}, err
	}
	return toOutcome(reply)
}

func (c *Client) beginCall() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isClosed {
		c.calls.Add(1)
	}
	return !c.isClosed
}

func (c *Client) call(ctx context.Context, command []any) (any, error) {
	if !c.beginCall() {
		return nil, ErrClosed
	}
	defer c.calls.Done()
	ctx, cancel := context.WithTimeout(ctx, c.options.Patience)
	defer cancel()
	var firstFailedAt time.Time
	pauses := backoff{leastBackoff}
	mayHaveRun, hasToken, refusedLogins := false, false, 0
	for server := c.nodes.first(routingKey(command)); ; {
		sentAt, wasLate := time.Now(), hasEnded(ctx)
		pool := server.redis
		if strings.EqualFold(text(command[0]), "CHANGES") {
			pool = server.feed
		}
		reply, err := pool.Do(ctx, command...).Result()
		if err == nil || err == redis.Nil {
			c.nodes.noteServed(server, firstFailedAt)
			c.options.RetryBudget.deposit(hasToken)
			c.refreshLeaders(server)
			return reply, nil
		}
		var refusal redis.Error
		isUnreachable, isLogin := false, false
		switch {
		case errors.As(err, &refusal):
			c.nodes.noteRefused(server)
			if isLogin = badLogin.MatchString(refusal.Error()); isLogin {
				refusedLogins++
			}
		case hasEnded(ctx):
			// One caller's short deadline is not the node's fault, but a silence that outlasts many is.
			isUnreachable = !wasLate && c.nodes.noteUnanswered(server, sentAt) >= silence
		default:
			isUnreachable = !errors.Is(err, redis.ErrPoolTimeout)
		}
		switch {
		case refusal == nil || notFinal.MatchString(refusal.Error()):
			mayHaveRun = true
		case isLogin && refusedLogins < maxLogins && refusedLogins < c.nodes.count():
		case mayHaveRun && (isLogin || ofOneCopy.MatchString(refusal.Error())):
			return nil, &UnsettledError{refusal}
		default:
			c.options.RetryBudget.deposit(hasToken)
			return nil, refusal
		}
		if firstFailedAt.IsZero() {
			firstFailedAt = time.Now()
		}
		var hasJustFailed bool
		server, hasJustFailed = c.nodes.noteFailed(server, isUnreachable)
		// A move from a failed node to a working one adds no load, so it need not queue for a token.
		hasToken = !isLogin && (!isUnreachable || hasJustFailed)
		if !isLogin && !pauses.wait(ctx, c.options.RetryBudget, hasToken) {
			return nil, &UnsettledError{err}
		}
	}
}

// refreshLeaders asks the node that has just answered, which is the likeliest to be alive. No caller
// waits for it, and if it fails the old map costs only a hop.
func (c *Client) refreshLeaders(server *node) {
	if !c.options.Routed || !c.nodes.beginRefresh() {
		return
	}
	c.calls.Add(1)
	go func() {
		defer c.calls.Done()
		if ranges, err := server.redis.ClusterSlots(context.Background()).Result(); err == nil {
			c.nodes.adopt(ranges)
		}
	}()
}

// hasEnded also looks at the deadline, since a socket can time out just before its context says so.
func hasEnded(ctx context.Context) bool {
	deadline, _ := ctx.Deadline()
	return ctx.Err() != nil || !time.Now().Before(deadline)
}

func routingKey(command []any) string {
	if len(command) < 2 {
		return ""
	}
	return text(command[1])
}

func text(argument any) string {
	if bytes, ok := argument.([]byte); ok {
		return string(bytes)
	}
	return fmt.Sprint(argument)
}
