package main

// Jobs are unique elements that are pushed and taken without IDs, down pipelines and by blocking pops.

import (
	"math/rand/v2"
	"strings"
)

// A chute is a key that jobs go through, with the commands that put one in and take one out.
// In them, K is the key, D is a list of finished jobs on another shard, and J is a job.
type chute struct {
	key, done, push string
	takes           []string
}

const mover = `local job = redis.call('ZPOPMIN', KEYS[1])[1] if job then redis.call('RPUSH', KEYS[2], job) end return job`

// Only the first two chutes can lose a job with a reply, since the others move it.
func (l *ledger) chutes() []chute {
	out := []chute{
		{push: "RPUSH K J", takes: []string{"BLPOP K 0.1", "LPOP K", "RPOP K"}},
		{push: "ZADD K 1 J", takes: []string{"BZPOPMIN K 0.1", "ZPOPMIN K", "ZPOPMAX K"}},
		{push: "LPUSH K J", takes: []string{"BLMOVE K D RIGHT LEFT 0.1", "LMOVE K D RIGHT LEFT"}},
		{push: "ZADD K 1 J", takes: []string{"EVAL MOVER 2 K D", "EVAL MOVER 2 K D"}},
	}
	for i := range out {
		out[i].key, out[i].done = "jobs"+str(i)+l.tags[i].tag, "jobs"+str(i)+"done"+l.tags[i+4].tag
	}
	return out
}

func (c chute) command(pattern, job string) []string {
	cmd := strings.Fields(pattern)
	for i, word := range cmd {
		if filled, ok := map[string]string{"K": c.key, "D": c.done, "J": job, "MOVER": mover}[word]; ok {
			cmd[i] = filled
		}
	}
	return cmd
}

// An errand is a push of a job, or a take if it names none.
type errand struct{ key, job string }

// runErrands sends a pipeline of pushes and takes, or waits for jobs on a connection of its own.
func (l *ledger) runErrands(r *rand.Rand) {
	n, chutes := oneOf(r, l.nodes()), l.chutes()
	keep := func(e *exchange, what errand) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.reads["job"] = append(l.reads["job"], read{exchange: e, detail: what})
	}
	if r.IntN(2) == 0 {
		for range 4 {
			c := oneOf(r, chutes)
			keep(l.call(n, nil, c.command(c.takes[0], "")), errand{c.key, ""})
		}
		return
	}
	p := l.openPipe(n, oneOf(r, []string{ordered, ordered, unordered}), 32, r.IntN(3) == 0)
	defer p.close()
	for range 1 + r.IntN(24) {
		i := r.IntN(len(chutes))
		c, job, pattern := chutes[i], "job"+str(l.seq.Add(1)), chutes[i].push
		if r.IntN(3+3*(i/2)) == 0 {
			job, pattern = "", oneOf(r, c.takes[1:])
		}
		p.post([][]string{c.command(pattern, job)}, func(e *exchange) { keep(e, errand{c.key, job}) })
	}
}

func isJob(s string) bool { return strings.HasPrefix(s, "job") && !strings.HasPrefix(s, "jobs") }

// checkJobs checks that each job ends in one place. A job may be in none only if a pop has lost its reply.
func (l *ledger) checkJobs(data map[cell]string) (taken int) {
	for i, c := range l.chutes() {
		left, finished, takers := map[string]int{}, map[string]int{}, map[string][]*exchange{}
		for at, v := range data {
			if at[0] == c.done {
				finished[v]++
			} else if at[0] == c.key && isJob(v) {
				left[v]++
			} else if at[0] == c.key {
				left[at[1]]++
			}
		}
		pushes, doubtful, moves := map[string]*exchange{}, 0, i >= 2
		for _, rd := range l.reads["job"] {
			if what := rd.detail.(errand); what.key == c.key && what.job != "" {
				pushes[what.job] = rd.exchange
			} else if what.key == c.key && !answered(rd.reply) && !refused(rd.reply) {
				doubtful++
			} else if what.key == c.key {
				for _, v := range append([]value{rd.reply}, rd.reply.Arr...) {
					if isJob(v.Str) {
						takers[v.Str] = append(takers[v.Str], rd.exchange)
					}
				}
			}
		}
		for job, by := range takers {
			expect(pushes[job] != nil, "jobs", "nobody pushed it: %v", by)
		}
		var unseen []*exchange
		for job, push := range pushes {
			places := left[job] + max(finished[job], len(takers[job]))
			expect(places <= 1 && (places == 0 || !refused(push.reply)), "jobs", "%s waits %d times, is finished %d times, and was taken by %v: %v", job, left[job], finished[job], takers[job], push)
			if moves && (answered(push.reply) || len(takers[job]) > 0) {
				expect(left[job]+finished[job] > 0, "jobs", "%s is in neither key, and was taken by %v: %v", job, takers[job], push)
			}
			if (answered(push.reply) || finished[job] > 0) && left[job]+len(takers[job]) == 0 {
				unseen = append(unseen, push)
			}
		}
		expect(len(unseen) <= doubtful, "jobs", "%d jobs left %s unseen, though only %d takes lost their replies: %v", len(unseen), c.key, doubtful, unseen)
		taken += len(takers)
	}
	return taken
}
