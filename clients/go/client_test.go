// These need a cluster. clients/tests/test_go.py starts one, and names it in the environment.
package tallyport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"
)

var background = context.Background()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func equal(t *testing.T, got, wanted any) {
	t.Helper()
	if !reflect.DeepEqual(got, wanted) {
		t.Fatalf("got %#v, wanted %#v", got, wanted)
	}
}

func fails(t *testing.T, err error, part string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), part) || errors.As(err, new(*UnsettledError)) {
		t.Fatalf("got %v, wanted a final error with %q", err, part)
	}
}

func connect(t *testing.T, variable string, options Options) *Client {
	client := must(NewClient(strings.Split(os.Getenv(variable), ","), options))
	t.Cleanup(func() { client.Close() })
	return client
}

func TestATradeHappensOnceAndASecondIsAborted(t *testing.T) {
	client := connect(t, "HOSTS", Options{})
	must(client.Run(background, Near("x").Set("go:{ann}", "100").HSet("go:inv:{bob}", "sword", "\xff+3")))
	trade := func(begun Transaction) Transaction {
		return begun.Require("go:{ann}", AtLeast(30)).RequireField("go:inv:{bob}", "sword", Equals("\xff+3")).
			Add("go:{ann}", -30).HAdd("go:{bob}", "coins", 30).HGet("go:inv:{bob}", "sword").
			HDel("go:inv:{bob}", "sword").Get("go:{ann}").Delete("go:none").Get("go:none")
	}
	first, wanted := trade(Near("go:{ann}")), Outcome{Committed: true, Values: []any{"\xff+3", "70", nil}}
	equal(t, must(client.Run(background, first)), wanted)
	equal(t, must(client.Run(background, first)), wanted)
	equal(t, must(client.Outcome(background, first.ID())), wanted)
	equal(t, must(client.Run(background, trade(Near("go:{ann}")))), Outcome{Reason: "guard", Clause: 2})
	_, err := client.Run(background, first.Get("other"))
	fails(t, err, "IDREUSED")
	equal(t, must(client.Insist(background, "HGET", "go:{bob}", "coins")), "30")
}

func TestEachGuardPassesAndFails(t *testing.T) {
	client := connect(t, "HOSTS", Options{})
	for passes, tests := range map[bool][]Test{
		true:  {Exists(), Equals("5"), DiffersFrom("6"), Below(6), AtMost(5), Above(4), AtLeast(5)},
		false: {Absent(), Equals("6"), DiffersFrom("5"), Below(5), AtMost(4), Above(5), AtLeast(6)},
	} {
		for _, test := range tests {
			equal(t, must(client.Run(background, Near("go:n").Set("go:n", "5").Require("go:n", test))).Committed, passes)
		}
	}
}

func TestPeekFencesNothingAndOutcomeDoes(t *testing.T) {
	client, late := connect(t, "HOSTS", Options{}), Near("go:late").Add("go:late", 1)
	_, isSettled, err := client.Peek(background, late.ID())
	equal(t, []any{isSettled, err}, []any{false, nil})
	equal(t, must(client.Outcome(background, late.ID())), Outcome{Reason: "fenced"})
	equal(t, must(client.Run(background, late)), Outcome{Reason: "fenced"})
	outcome, isSettled, err := client.Peek(background, late.ID())
	equal(t, []any{outcome, isSettled, err}, []any{Outcome{Reason: "fenced"}, true, nil})
	equal(t, must(client.Insist(background, "GET", "go:late")), nil)
}

func TestALostReplyIsFetchedAgainWithNoSecondEffect(t *testing.T) {
	client := connect(t, "LOSSY_HOST", Options{})
	equal(t, must(client.Run(background, Near("go:lost").Add("go:lost", 1).Get("go:lost"))).Values, []any{"1"})
}

func TestBadInputIsRefusedAtOnce(t *testing.T) {
	_, err := NewClient([]string{"no-port"}, Options{})
	fails(t, err, "missing port")
	client := connect(t, "HOSTS", Options{})
	_, err = client.Insist(background, "multi")
	fails(t, err, "a connection of its own")
	_, err = client.Insist(background, "UNSUBSCRIBE", "a", "b")
	fails(t, err, "a connection of its own")
	_, err = client.Insist(background, "GET", struct{}{})
	fails(t, err, "struct {}")
	_, err = client.Run(background, Near("k").Clause("NONSENSE"))
	fails(t, err, "ERR")
	equal(t, client.Close(), nil)
	_, err = client.Insist(background, "PING")
	equal(t, err, ErrClosed)
}

func TestAShortDeadlineIsUnsettledAndMovesNobodyElse(t *testing.T) {
	silent := must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	hosts := append([]string{silent.Addr().String()}, strings.Split(os.Getenv("HOSTS"), ",")...)
	client := must(NewClient(hosts, Options{}))
	defer client.Close()
	ctx, cancel := context.WithTimeout(background, 50*time.Millisecond)
	defer cancel()
	_, err := client.Insist(ctx, "PING")
	equal(t, []any{errors.As(err, new(*UnsettledError)), client.Host()}, []any{true, hosts[0]})
	silent.Close()
	equal(t, []any{must(client.Insist(background, "PING")), client.Host()}, []any{"PONG", hosts[1]})
}

func TestRoutingLearnsEveryLeaderFromOneAddress(t *testing.T) {
	client := connect(t, "CLUSTER_MODE_HOST", Options{Routed: true})
	must(client.Insist(background, "PING"))
	client.calls.Wait()
	leaders := map[string]bool{}
	for number := 0; number < 200; number++ {
		for _, form := range []string{"%d", "a{%d}b", "{}%d", "{%d", "}{{%d}}"} {
			key := fmt.Sprintf(form, number)
			equal(t, must(client.Insist(background, "CLUSTER", "KEYSLOT", key)), int64(slotOf(key)))
			leaders[client.nodes.first(key).host] = true
		}
	}
	equal(t, len(leaders) > 1, true)
}

func TestItLogsInOverTLSAndReportsAWrongPassword(t *testing.T) {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(os.Getenv("CA"))))
	options := Options{TLS: &tls.Config{RootCAs: roots}, Username: "admin", Password: "wrong"}
	_, err := connect(t, "SECURE_HOST", options).Run(background, Near("k").Add("k", 1))
	fails(t, err, "WRONGPASS")
	options.Password = os.Getenv("PASSWORD")
	equal(t, must(connect(t, "SECURE_HOST", options).Run(background, Near("k").Add("k", 1))).Committed, true)
}

func TestTransactionsThatGrowFromOneStayApart(t *testing.T) {
	stem := NewTransaction("id").Get("a").Get("b").Get("c")
	left, right := stem.Get("left"), stem.Get("right")
	equal(t, []any{left.Command()[9], right.Command()[9], len(stem.Command())}, []any{"left", "right", 8})
	equal(t, []any{Near("wallet:{ann}").ID()[:5], len(Near(strings.Repeat("k", 200)).ID())}, []any{"{ann}", 36})
}

func TestTheBudgetAllowsABurstAndThenTenASecond(t *testing.T) {
	budget, now := RetryBudget{}, time.Now()
	drain := func() (taken int) {
		for budget.withdraw(now) {
			taken++
		}
		return taken
	}
	equal(t, drain(), 100)
	now = now.Add(time.Second)
	equal(t, drain(), 10)
	budget.deposit(true)
	equal(t, drain(), 1)
}

func TestAWaitForTheFeedEndsBeforeANodeLooksFrozen(t *testing.T) {
	for asked, sent := range map[any]any{0: maxBlockMs, "10000": maxBlockMs, 50: 50} {
		command := []any{"CHANGES", "NOW", "block", asked}
		shortenWait(command)
		equal(t, command[3], sent)
	}
}

func TestAWaitForTheFeedLeavesThePoolToOthers(t *testing.T) {
	listener, waiting := must(net.Listen("tcp", "127.0.0.1:0")), make(chan net.Conn)
	defer listener.Close()
	refusal := []byte("-ERR final\r\n")
	serve := func(connection net.Conn) {
		input := make([]byte, 1024)
		for length, err := connection.Read(input); err == nil; length, err = connection.Read(input) {
			if strings.Contains(string(input[:length]), "CHANGES") {
				waiting <- connection
			} else {
				connection.Write(refusal)
			}
		}
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go serve(connection)
		}
	}()
	client := must(NewClient([]string{listener.Addr().String()}, Options{PoolSize: 1, Patience: silence - time.Second}))
	defer client.Close()
	waited := make(chan error, 1)
	go func() {
		_, err := client.Insist(background, "CHANGES", "NOW", "BLOCK", 0)
		waited <- err
	}()
	follower := <-waiting
	_, err := client.Insist(background, "GET", "k")
	follower.Write(refusal)
	fails(t, err, "ERR final")
	fails(t, <-waited, "ERR final")
}

func TestSetsSortedSetsListsLifetimesScriptsAndNotesHaveTheirClauses(t *testing.T) {
	client := connect(t, "HOSTS", Options{})
	script := "return redis.call('LPOP', KEYS[1]) .. ARGV[1] .. redis.call('PEXPIRETIME', KEYS[2])"
	sha := must(client.Insist(background, "SCRIPT", "LOAD", script)).(string)
	every := Near("go:s").SAdd("go:s", "a").SAdd("go:s", "b").SRem("go:s", "b").
		RequireMember("go:s", "a", Exists()).RequireMember("go:s", "b", Absent()).
		ZAdd("go:z", 1.5, "a").ZIncrBy("go:z", 2, "a").ZAdd("go:z", 1e300, "b").ZRem("go:z", "b").
		RequireScore("go:z", "a", Above(3)).RequireScore("go:z", "b", Absent()).ZScore("go:z", "a").
		RPush("go:l", "x").RPush("go:l", "y").
		Expire("go:z", time.Minute).Persist("go:z").Eval(script, []string{"go:l", "go:z"}, "1").
		ExpireAt("go:s", time.UnixMilli(9e12+1)).EvalSha(sha, []string{"go:l", "go:s"}, "2").Note("why")
	equal(t, must(client.Run(background, every)).Values, []any{"3.5", "x1-1", "y29000000000001"})
}
