-- Buys up to `wanted` units, cheapest first, with the buyer's credit. Returns how many.
local asks, lots, credit, goods, volume = unpack(KEYS)
local buyer, wanted, limit = ARGV[1], tonumber(ARGV[2]), ARGV[3]
assert(wanted * limit <= 1e15, 'an order may cost at most 10^15 coins')
local funds = tonumber(redis.call('HGET', credit, buyer) or 0)
local bought, spent = 0, 0
while bought < wanted do
  local ask = redis.call('ZRANGE', asks, 1, limit, 'BYSCORE', 'LIMIT', 0, 1, 'WITHSCORES')
  if #ask == 0 then break end
  local lot, price = ask[1], tonumber(ask[2])
  local left = tonumber(redis.call('HGET', lots, lot))
  local units = math.min(left, wanted - bought, math.floor((funds - spent) / price))
  if units == 0 then break end
  if units == left then
    redis.call('ZREM', asks, lot)
    redis.call('HDEL', lots, lot)
  else
    redis.call('HINCRBY', lots, lot, -units)
  end
  redis.call('HINCRBY', credit, string.match(lot, '^[^:]+'), units * price)
  bought, spent = bought + units, spent + units * price
end
if bought > 0 then
  redis.call('HINCRBY', credit, buyer, -spent)
  redis.call('HINCRBY', goods, buyer, bought)
  redis.call('INCRBY', volume, bought)
end
return bought
