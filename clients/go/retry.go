package tallyport

import (
	"context"
	"math"
	"math/rand"
	"sync"
	"time"
)

const (
	leastBackoff    = 5 * time.Millisecond
	mostBackoff     = 500 * time.Millisecond
	maxTokens       = 100
	tokensPerSecond = 10
	tokensPerAnswer = 0.2
)

// A RetryBudget is a token bucket that limits the resends of all the callers and clients that share
// it. Its zero value is full.
//
// A resend takes a token, and waits if there is none. A first copy never waits. After a burst of 100,
// resends that come to nothing are held to 10 a second, plus one for every five final answers.
type RetryBudget struct {
	mutex    sync.Mutex
	spent    float64
	filledAt time.Time
}

func (b *RetryBudget) withdraw(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.After(b.filledAt) {
		b.spent = math.Max(0, b.spent-now.Sub(b.filledAt).Seconds()*tokensPerSecond)
		b.filledAt = now
	}
	if b.spent+1 > maxTokens {
		return false
	}
	b.spent++
	return true
}

// deposit notes a final answer. A resend that got one has its token back, so when a cluster
// recovers, each caller that gets through lets another go.
func (b *RetryBudget) deposit(wasResent bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if wasResent {
		b.spent--
	}
	b.spent = math.Max(0, b.spent-tokensPerAnswer)
}

// A backoff spaces one request's resends. Its pauses are random, so that callers who failed together
// do not come back together.
type backoff struct{ limit time.Duration }

// wait pauses until the budget allows a resend, and says whether that was before ctx ended.
func (b *backoff) wait(ctx context.Context, budget *RetryBudget, needsToken bool) bool {
	for {
		timer := time.NewTimer((b.limit + time.Duration(rand.Int63n(int64(b.limit)))) / 2)
		if b.limit *= 2; b.limit > mostBackoff {
			b.limit = mostBackoff
		}
		select {
		case <-ctx.Done():
			timer.Stop()
			return false
		case now := <-timer.C:
			if !needsToken || budget.withdraw(now) {
				return true
			}
		}
	}
}
