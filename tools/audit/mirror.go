package main

import (
	"encoding/json"
	"maps"
	"math"
)

// An oldValue is what a change replaced. It is omitted if the feed did not keep it.
type oldValue string

const omitted = "(omitted)"

func (v *oldValue) UnmarshalJSON(text []byte) error {
	if string(text) == `{"omitted":true}` {
		*v = omitted
		return nil
	}
	return json.Unmarshal(text, (*string)(v))
}

// A mirror is the data that some lines of the feed make. Sorted sets and lists are kept by key, since one change can delete all of one.
type mirror struct {
	plain       map[cell]string
	collections map[string]map[string]string
	lists       map[string]bool
}

func newMirror() mirror {
	return mirror{map[cell]string{}, map[string]map[string]string{}, map[string]bool{}}
}

// apply makes a change, and returns what was there and what is there now.
func (m mirror) apply(c change) (before, after string) {
	if c.Type == "zset" || c.Type == "list" || m.collections[c.Key] != nil {
		if m.collections[c.Key] == nil || c.Field == "" {
			m.collections[c.Key] = map[string]string{}
		}
		members := m.collections[c.Key]
		m.lists[c.Key] = m.lists[c.Key] || c.Type == "list"
		if before, members[c.Field] = members[c.Field], c.After; c.After == "" {
			delete(members, c.Field)
		}
		if c.Field == "" {
			before = omitted
		}
		return before, c.After
	}
	at := cell{c.Key, c.Field}
	if before, after = m.plain[at], c.After; c.Add != nil {
		after = str(bulkOf(before).Int() + *c.Add)
	}
	if m.plain[at] = after; after == "" {
		delete(m.plain, at)
	}
	return before, after
}

// cells gives the data in the form that cluster.dump does, in which a list's positions start at 0.
func (m mirror) cells() map[cell]string {
	out := maps.Clone(m.plain)
	for key, members := range m.collections {
		first := int64(math.MaxInt64)
		for field := range members {
			first = min(first, bulkOf(field).Int())
		}
		for field, v := range members {
			if m.lists[key] {
				field = str(bulkOf(field).Int() - first)
			}
			out[cell{key, field}] = v
		}
	}
	return out
}
