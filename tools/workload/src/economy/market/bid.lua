-- Bids with the bidder's credit, and refunds whoever is outbid. Returns 1 if the bid leads.
local auction, credit = unpack(KEYS)
local bidder, coins = ARGV[1], tonumber(ARGV[2])
local ends, leader, best = unpack(redis.call('HMGET', auction, 'ends', 'leader', 'bid'))
if not ends or tonumber(redis.call('TIME')[1]) >= tonumber(ends) then return 0 end
if coins <= tonumber(best) or coins > tonumber(redis.call('HGET', credit, bidder) or 0) then return 0 end
redis.call('HINCRBY', credit, leader, best)
redis.call('HINCRBY', credit, bidder, -coins)
redis.call('HSET', auction, 'leader', bidder, 'bid', coins)
return 1
