-- Brings a player's credit and goods home from a market, across shards. Returns the units.
local till, credit, goods, wallet, ore = unpack(KEYS)
local coins = redis.call('HGET', credit, ARGV[1])
local units = redis.call('HGET', goods, ARGV[1])
if coins then
  redis.call('HDEL', credit, ARGV[1])
  redis.call('DECRBY', till, coins)
  redis.call('INCRBY', wallet, coins)
end
if units then
  redis.call('HDEL', goods, ARGV[1])
  redis.call('INCRBY', ore, units)
end
-- A count that a Lua number might round is returned as a string.
local count = tonumber(units or 0)
return count < 2 ^ 53 and count or units
