// Runs the swap workload on one PostgreSQL server: loads it, measures each number of workers named
// on the command line, and checks the coins. A worker makes a trade, then five reads, then starts over.
package main

import (
	"context"
	crand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	players       = 200_000
	startingCoins = 1_000_000
	itemBytes     = 32
	positions     = 64
	warmup        = 3 * time.Second
)

// A trade is one stored procedure. It locks wallets in player order and holds them until it commits,
// so it is serializable and never has to be retried.
const schema = `
CREATE TABLE wallet (p int PRIMARY KEY, coins bigint NOT NULL) WITH (fillfactor = 70);
CREATE TABLE inv (p int PRIMARY KEY, items bytea NOT NULL) WITH (fillfactor = 70);
ALTER TABLE inv ALTER items SET STORAGE PLAIN;
CREATE FUNCTION trade(buyer int, seller int, price bigint, o int) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE a bytea; b bytea;
BEGIN
  IF seller < buyer THEN PERFORM FROM wallet WHERE p = seller FOR NO KEY UPDATE; END IF;
  UPDATE wallet SET coins = coins - price WHERE p = buyer AND coins >= price;
  IF NOT FOUND THEN RETURN false; END IF;
  UPDATE wallet SET coins = coins + price WHERE p = seller;
  SELECT items INTO a FROM inv WHERE p = buyer;
  SELECT items INTO b FROM inv WHERE p = seller;
  UPDATE inv SET items = overlay(a PLACING substr(b, o + 1, 32) FROM o + 1) WHERE p = buyer;
  UPDATE inv SET items = overlay(b PLACING substr(a, o + 1, 32) FROM o + 1) WHERE p = seller;
  RETURN true;
END $$;`

const (
	readWallet    = "SELECT coins FROM wallet WHERE p = $1"
	readInventory = "SELECT items FROM inv WHERE p = $1"
	readSnapshot  = `SELECT (SELECT coins FROM wallet WHERE p = $1), (SELECT coins FROM wallet WHERE p = $2),
		(SELECT items FROM inv WHERE p = $1), (SELECT items FROM inv WHERE p = $2)`
)

var (
	port     = flag.Int("port", 5432, "the server's port on loopback")
	pid      = flag.Int("pid", 0, "the server's process; its children's CPU counts too")
	duration = flag.Duration("duration", 15*time.Second, "measured time for each number of workers")

	ctx        = context.Background()
	popularity = make([]float64, players) // cumulative, by Zipf 0.6
)

func main() {
	flag.Parse()
	sum := 0.0
	for rank := range popularity {
		sum += math.Pow(float64(rank+1), -0.6)
		popularity[rank] = sum
	}
	db := connect()
	load(db)
	for _, workers := range flag.Args() {
		measure(must(strconv.Atoi(workers)))
	}
	var coins int64
	check(db.QueryRow(ctx, "SELECT sum(coins)::bigint FROM wallet").Scan(&coins))
	if coins != players*startingCoins {
		log.Fatalf("found %d coins, but %d were loaded", coins, players*startingCoins)
	}
}

func connect() *pgx.Conn {
	return must(pgx.Connect(ctx, fmt.Sprintf("postgres://postgres@127.0.0.1:%d/postgres?sslmode=disable", *port)))
}

func load(db *pgx.Conn) {
	must(db.Exec(ctx, schema))
	must(db.Exec(ctx, fmt.Sprintf("INSERT INTO wallet SELECT generate_series(0, %d), %d", players-1, startingCoins)))
	must(db.CopyFrom(ctx, pgx.Identifier{"inv"}, []string{"p", "items"}, pgx.CopyFromSlice(players, func(p int) ([]any, error) {
		items := make([]byte, positions*itemBytes)
		_, err := crand.Read(items)
		return []any{p, items}, err
	})))
	must(db.Exec(ctx, "VACUUM ANALYZE"))
	must(db.Exec(ctx, "CHECKPOINT"))
}

func measure(workers int) {
	begin := time.Now().Add(warmup)
	end := begin.Add(*duration)
	latencies := make([][]time.Duration, workers)
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() { latencies[worker] = work(begin, end) })
	}
	time.Sleep(time.Until(begin))
	before := serverSeconds()
	time.Sleep(time.Until(end))
	cpu := serverSeconds() - before
	running.Wait()

	all := slices.Concat(latencies...)
	slices.Sort(all)
	commits, seconds := float64(len(all)), duration.Seconds()
	fmt.Printf(`{"workers": %d, "committed_per_second": %.0f, "p99_ms": %.1f, "cpu_us_per_commit": %.0f, "cores": %.1f}`+"\n",
		workers, commits/seconds, all[len(all)*99/100].Seconds()*1e3, cpu*1e6/commits, cpu/seconds)
}

// work returns the latency of each trade that it committed between begin and end.
func work(begin, end time.Time) (latencies []time.Duration) {
	db := connect()
	defer db.Close(ctx)
	var coins int64
	var items []byte
	for start := time.Now(); start.Before(end); start = time.Now() {
		var committed bool
		buyer, seller := twoPlayers()
		price, offset := 1+rand.IntN(100), rand.IntN(positions)*itemBytes
		check(db.QueryRow(ctx, "SELECT trade($1, $2, $3, $4)", buyer, seller, price, offset).Scan(&committed))
		if now := time.Now(); committed && now.After(begin) && now.Before(end) {
			latencies = append(latencies, now.Sub(start))
		}
		for range 2 {
			check(db.QueryRow(ctx, readWallet, player()).Scan(&coins))
			check(db.QueryRow(ctx, readInventory, player()).Scan(&items))
		}
		a, b := twoPlayers()
		check(db.QueryRow(ctx, readSnapshot, a, b).Scan(&coins, &coins, &items, &items))
	}
	return latencies
}

func player() int {
	rank := sort.SearchFloat64s(popularity, rand.Float64()*popularity[players-1])
	return rank * 2_654_435_761 % players
}

func twoPlayers() (a, b int) {
	for a == b {
		a, b = player(), player()
	}
	return a, b
}

// serverSeconds is the user and system time of the server and its children, living or reaped.
func serverSeconds() (seconds float64) {
	const ticksPerSecond = 100
	server := strconv.Itoa(*pid)
	for _, path := range must(filepath.Glob("/proc/[0-9]*/stat")) {
		stat, err := os.ReadFile(path)
		if err != nil {
			continue // it has just exited
		}
		fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
		if parent := fields[1]; parent == server || path == "/proc/"+server+"/stat" {
			for _, ticks := range fields[11:15] {
				seconds += must(strconv.ParseFloat(ticks, 64)) / ticksPerSecond
			}
		}
	}
	return seconds
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
