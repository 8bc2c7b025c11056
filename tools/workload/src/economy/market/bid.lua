-- Bids with the bidder's credit, and refunds whoever is outbid. Returns 1 if the bid leads.
local auction, credit = unpack(KEYS)
local bidder, coins, number = ARGV[1], tonumber(ARGV[2]), ARGV[3]
assert(coins <= 1e15, 'a bid may be at most 10^15 coins')
local open, ends, leader, best = unpack(redis.call('HMGET', auction, 'number', 'ends', 'leader', 'bid'))
if open ~= number or not ends or tonumber(redis.call('TIME')[1]) >= tonumber(ends) then return 0 end
if coins <= tonumber(best) or coins > tonumber(redis.call('HGET', credit, bidder) or 0) then return 0 end
redis.call('HINCRBY', credit, leader, best)
redis.call('HINCRBY', credit, bidder, -coins)
redis.call('HSET', auction, 'leader', bidder, 'bid', coins)
return 1
