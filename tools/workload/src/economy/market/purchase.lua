-- A whole purchase, as it would be written for Redis. It follows `buy`, and its last key is on another shard.
local credit, till, wallet = KEYS[3], KEYS[6], KEYS[7]
local coins = ARGV[2] * ARGV[3]
assert(tonumber(redis.call('GET', wallet)) >= coins, 'the buyer has too few coins')
redis.call('DECRBY', wallet, coins)
redis.call('INCRBY', till, coins)
redis.call('HINCRBY', credit, ARGV[1], coins)
return buy()
