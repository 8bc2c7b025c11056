package main

// A model of Redis's sorted sets and lists, and random commands for them. deals.go judges the replies by it.

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
)

type scored struct {
	score int64
	name  string
}

// Shelves hold sorted sets, whose keys begin with "board", and lists, whose keys begin with "queue".
type shelves struct {
	boards map[string][]scored
	queues map[string][]string
	edits  *int // how many commands have changed a board
}

func newShelves() shelves { return shelves{map[string][]scored{}, map[string][]string{}, new(int)} }

var null = value{Kind: '_'}

func bulkOf(s string) value        { return value{Kind: '$', Str: s} }
func numberOf(n int) value         { return value{Kind: ':', Str: str(n)} }
func arrayOf(parts ...value) value { return value{Kind: '*', Arr: parts} }

// between turns two inclusive indexes, which may count from the end, into the bounds of a slice.
func between(start, stop, length int) (lo, hi int) {
	if start < 0 {
		start += length
	}
	if stop < 0 {
		stop += length
	}
	lo = min(max(start, 0), length)
	return lo, max(lo, min(stop+1, length))
}

func (s shelves) rank(key, name string) int {
	return slices.IndexFunc(s.boards[key], func(m scored) bool { return m.name == name })
}

func (s shelves) remove(key, name string) (score int64, removed int) {
	if i := s.rank(key, name); i >= 0 {
		score, removed = s.boards[key][i].score, 1
		s.boards[key] = slices.Delete(s.boards[key], i, i+1)
	}
	return score, removed
}

func (s shelves) insert(key string, m scored) {
	i, _ := slices.BinarySearchFunc(s.boards[key], m, func(a, b scored) int {
		return cmp.Or(cmp.Compare(a.score, b.score), strings.Compare(a.name, b.name))
	})
	s.boards[key] = slices.Insert(s.boards[key], i, m)
}

func withScores(members []scored) value {
	out := arrayOf()
	for _, m := range members {
		out.Arr = append(out.Arr, bulkOf(m.name), bulkOf(str(m.score)))
	}
	return out
}

func (s shelves) onBoard(cmd []string) value {
	key, board := cmd[1], s.boards[cmd[1]]
	arg := func(i int) int { return int(bulkOf(cmd[i]).Int()) }
	rewritten := cmd[0] == "ZINCRBY" || cmd[0] == "ZRANGESTORE" && len(board) > 0
	defer func() {
		if rewritten || len(s.boards[key]) != len(board) {
			*s.edits++
		}
	}()
	switch cmd[0] {
	case "ZADD":
		for i := 2; i < len(cmd); i += 2 {
			score, _ := s.remove(key, cmd[i+1])
			rewritten = rewritten || score != int64(arg(i))
			s.insert(key, scored{int64(arg(i)), cmd[i+1]})
		}
		return numberOf(len(s.boards[key]) - len(board))
	case "ZINCRBY":
		score, _ := s.remove(key, cmd[3])
		s.insert(key, scored{score + int64(arg(2)), cmd[3]})
		return bulkOf(str(score + int64(arg(2))))
	case "ZREM":
		_, removed := s.remove(key, cmd[2])
		return numberOf(removed)
	case "ZPOPMIN":
		n := min(arg(2), len(board))
		s.boards[key] = board[n:]
		return withScores(board[:n])
	case "ZPOPMAX":
		n := max(len(board)-arg(2), 0)
		s.boards[key] = board[:n]
		slices.Reverse(board[n:])
		return withScores(board[n:])
	case "ZREMRANGEBYRANK":
		lo, hi := between(arg(2), arg(3), len(board))
		s.boards[key] = slices.Delete(board, lo, hi)
		return numberOf(hi - lo)
	case "ZRANGESTORE":
		lo, hi := between(arg(3), arg(4), len(s.boards[cmd[2]]))
		s.boards[key] = slices.Clone(s.boards[cmd[2]][lo:hi])
		return numberOf(hi - lo)
	case "DEL":
		delete(s.boards, key)
		return numberOf(min(len(board), 1))
	case "ZSCORE", "ZRANK":
		i := s.rank(key, cmd[2])
		if i < 0 {
			return null
		} else if cmd[0] == "ZRANK" {
			return numberOf(i)
		}
		return bulkOf(str(board[i].score))
	case "ZCARD":
		return numberOf(len(board))
	case "ZCOUNT":
		count, lo, hi := 0, int64(arg(2)), int64(arg(3))
		for _, m := range board {
			if m.score >= lo && m.score <= hi {
				count++
			}
		}
		return numberOf(count)
	case "ZRANGE":
		lo, hi := between(arg(2), arg(3), len(board))
		return withScores(board[lo:hi])
	}
	panic("the model has no " + cmd[0])
}

func (s shelves) onQueue(cmd []string) value {
	key, queue := cmd[1], s.queues[cmd[1]]
	arg := func(i int) int { return int(bulkOf(cmd[i]).Int()) }
	switch cmd[0] {
	case "LPUSH":
		s.queues[key] = slices.Insert(queue, 0, cmd[2])
		return numberOf(len(queue) + 1)
	case "RPUSH":
		s.queues[key] = append(queue, cmd[2:]...)
		return numberOf(len(s.queues[key]))
	case "LPOP", "LMOVE": // every move is from the left to the right
		if len(queue) == 0 {
			return null
		} else if s.queues[key] = queue[1:]; cmd[0] == "LMOVE" {
			s.queues[cmd[2]] = append(s.queues[cmd[2]], queue[0])
		}
		return bulkOf(queue[0])
	case "RPOP":
		if len(queue) == 0 {
			return null
		}
		s.queues[key] = queue[:len(queue)-1]
		return bulkOf(queue[len(queue)-1])
	case "LTRIM":
		lo, hi := between(arg(2), arg(3), len(queue))
		s.queues[key] = queue[lo:hi]
		return bulkOf("OK")
	case "LREM": // of the first that matches
		i := slices.Index(queue, cmd[3])
		if i < 0 {
			return numberOf(0)
		}
		s.queues[key] = slices.Delete(queue, i, i+1)
		return numberOf(1)
	case "LINSERT": // before the pivot
		i := slices.Index(queue, cmd[3])
		if i < 0 {
			return numberOf(-min(len(queue), 1))
		}
		s.queues[key] = slices.Insert(queue, i, cmd[4])
		return numberOf(len(queue) + 1)
	case "DEL":
		delete(s.queues, key)
		return numberOf(min(len(queue), 1))
	case "LLEN":
		return numberOf(len(queue))
	case "LRANGE":
		lo, hi := between(arg(2), arg(3), len(queue))
		out := arrayOf()
		for _, e := range queue[lo:hi] {
			out.Arr = append(out.Arr, bulkOf(e))
		}
		return out
	}
	panic("the model has no " + cmd[0])
}

// interpreter is the script that does what shelves.run does. Each argument is a command.
const interpreter = `local out, found = {}, 'nothing'
for _, line in ipairs(ARGV) do
  local cmd = {}
  for word in string.gmatch(line, '%S+') do cmd[#cmd + 1] = word == '$' and found or word end
  if cmd[1] == '!' then
    redis.call(unpack(cmd, 2))
  elseif cmd[1] == 'FAIL' then
    error('on purpose')
  else
    local reply = redis.call(unpack(cmd))
    out[#out + 1] = reply
    if type(reply) == 'table' then reply = reply[1] end
    if type(reply) == 'string' then found = reply end
  end
end
return out`

// run returns the replies to commands, except to those that begin with "!". The argument "$" is the last name that was found.
func (s shelves) run(cmds [][]string) (out []value) {
	found := "nothing"
	for _, cmd := range cmds {
		blind := cmd[0] == "!"
		if blind {
			cmd = cmd[1:]
		}
		if i := slices.Index(cmd, "$"); i >= 0 {
			cmd = slices.Clone(cmd)
			cmd[i] = found
		}
		do := s.onQueue
		if strings.HasPrefix(cmd[1], "board") {
			do = s.onBoard
		}
		if reply := do(cmd); !blind {
			if out = append(out, reply); reply.Kind == '*' {
				reply = reply.At(0)
			}
			if reply.Kind == '$' && cmd[0] != "LTRIM" {
				found = reply.Str
			}
		}
	}
	return out
}

// cells gives the contents in the form that cluster.dump does.
func (s shelves) cells() map[cell]string {
	out := map[cell]string{}
	for key, board := range s.boards {
		for _, m := range board {
			out[cell{key, m.name}] = str(m.score)
		}
	}
	for key, queue := range s.queues {
		for i, e := range queue {
			out[cell{key, str(i)}] = e
		}
	}
	return out
}

// A stall is a sorted set and a list with one tag. Their members are drawn from so many names.
type stall struct {
	tag   string
	names int
}

// In these patterns, Z and L are a stall's keys, and Z2 and L2 another's. M is a name, S a score, N a small count, and I and J two indexes.
var (
	shelfReads = []string{"ZRANGE Z 0 N WITHSCORES", "ZRANGE Z -3 -1 WITHSCORES", "ZRANGE Z I J WITHSCORES", "ZRANK Z M", "ZSCORE Z M", "ZCARD Z",
		"ZCOUNT Z S 1000", "LLEN L", "LRANGE L 0 N", "LRANGE L -3 -1", "LRANGE L I J"}
	shelfWrites = []string{"ZADD Z S M S M S M", "ZADD Z S M", "ZINCRBY Z S M", "ZREM Z M", "ZPOPMIN Z N", "ZPOPMAX Z 1", "RPUSH L M M", "RPUSH L M", "LPUSH L M",
		"LPOP L", "RPOP L", "LTRIM L 1 -2", "LREM L 1 M", "LINSERT L BEFORE M M"}
	shelfClauses  = []string{"! ZADD Z S M", "! ZINCRBY Z S M", "! ZREM Z M", "ZSCORE Z M"}
	shelfFollowUp = []string{"! ZADD Z S $", "! RPUSH L $", "ZINCRBY Z S $", "ZREM Z $", "LPUSH L $", "! ZINCRBY Z S M"}
	shelfMoves    = []string{"LMOVE L L2 LEFT RIGHT", "LMOVE L L2 LEFT RIGHT", "ZREMRANGEBYRANK Z I J"}
	shelfClears   = []string{"DEL Z", "DEL L", "ZRANGESTORE Z Z2 0 1200", "ZREMRANGEBYRANK Z 5 -5", "LTRIM L I J"}
)

// command fills in one of the patterns.
func (s stall) command(r *rand.Rand, other stall, patterns ...string) []string {
	cmd, index := strings.Fields(oneOf(r, patterns)), r.IntN(s.names/2)
	for i, word := range cmd {
		switch word {
		case "Z":
			cmd[i] = "board" + s.tag
		case "L":
			cmd[i] = "queue" + s.tag
		case "Z2":
			cmd[i] = "board" + other.tag
		case "L2":
			cmd[i] = "queue" + other.tag
		case "M":
			cmd[i] = "m" + str(r.IntN(s.names))
		case "S":
			cmd[i] = str(1 + r.IntN(200))
		case "N":
			cmd[i] = str(1 + r.IntN(3))
		case "I":
			cmd[i] = str(index)
		case "J":
			cmd[i] = str(index + r.IntN(4))
		}
	}
	return cmd
}

// restock adds half as many members and elements as there are names.
func (s stall) restock(r *rand.Rand) [][]string {
	return [][]string{s.command(r, s, "ZADD Z"+strings.Repeat(" S M", s.names/2)), s.command(r, s, "RPUSH L"+strings.Repeat(" M", s.names/2))}
}
