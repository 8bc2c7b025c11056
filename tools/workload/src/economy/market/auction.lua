-- Settles an auction whose time is up, and opens the next with the seller's goods. Returns 1 if it opens.
local auction, credit, goods = unpack(KEYS)
local seller, units, seconds = ARGV[1], tonumber(ARGV[2]), tonumber(ARGV[3])
assert(units <= 1e15, 'an auction may have at most 10^15 units')
local now = tonumber(redis.call('TIME')[1])
local ends, owner, prize, leader, best =
  unpack(redis.call('HMGET', auction, 'ends', 'seller', 'units', 'leader', 'bid'))
if ends then
  if now < tonumber(ends) then return 0 end
  redis.call('HINCRBY', goods, leader, prize)
  redis.call('HINCRBY', credit, owner, best)
  redis.call('HDEL', auction, 'ends', 'seller', 'units', 'leader', 'bid')
end
if units < 1 or units > tonumber(redis.call('HGET', goods, seller) or 0) then return 0 end
redis.call('HINCRBY', goods, seller, -units)
redis.call('HINCRBY', auction, 'number', 1)
redis.call('HSET', auction, 'ends', now + seconds, 'seller', seller, 'units', units, 'leader', seller, 'bid', 0)
return 1
