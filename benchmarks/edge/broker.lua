#!lua name=broker
-- A central bandwidth broker. Each function takes the same three keys:
--   free    a hash from a link to its unreserved kbps
--   held    a hash from an id to its kbps and its four links
--   expiry  the ids, sorted by when they expire

local function charge(free, links, left)
  redis.call('HSET', free, links[1], left[1], links[2], left[2], links[3], left[3], links[4], left[4])
end

-- It takes an id, kbps, an expiry and four links, and returns 1 if the id is now held.
redis.register_function('reserve', function(keys, args)
  local id, kbps, links = args[1], tonumber(args[2]), { unpack(args, 4) }
  local left = redis.call('HMGET', keys[1], unpack(links))
  for i = 1, #left do
    left[i] = left[i] - kbps
    if left[i] < 0 then return redis.call('HEXISTS', keys[2], id) end
  end
  if redis.call('HSETNX', keys[2], id, args[2] .. ' ' .. table.concat(links, ' ')) == 1 then
    charge(keys[1], links, left)
    redis.call('ZADD', keys[3], args[3], id)
  end
  return 1
end)

-- It takes an id, and returns 1 if that was held.
redis.register_function('release', function(keys, args)
  local id = args[1]
  local held = redis.call('HGET', keys[2], id)
  if not held then return 0 end
  local kbps, a, b, c, d = held:match('(%S+) (%S+) (%S+) (%S+) (%S+)')
  local left = redis.call('HMGET', keys[1], a, b, c, d)
  kbps = tonumber(kbps)
  for i = 1, #left do left[i] = left[i] + kbps end
  charge(keys[1], { a, b, c, d }, left)
  redis.call('HDEL', keys[2], id)
  redis.call('ZREM', keys[3], id)
  return 1
end)
