#!lua name=broker
-- A central broker as a library of Valkey functions. Each takes three keys:
--   free    a hash from a link to its unreserved kbps
--   held    a hash from an id to "kbps link link link link"
--   expiry  a sorted set of ids, by expiry in Unix milliseconds
-- Each answers 1 if it has done what was asked.

-- reserve(id, expiry, kbps, four links). A repeat takes nothing more.
local function reserve(keys, args)
  local id, kbps = args[1], tonumber(args[3])
  local free = redis.call('HMGET', keys[1], args[4], args[5], args[6], args[7])
  for i = 1, 4 do
    free[i] = (tonumber(free[i]) or 0) - kbps
    if free[i] < 0 then return redis.call('HEXISTS', keys[2], id) end
  end
  if redis.call('HSETNX', keys[2], id, table.concat(args, ' ', 3, 7)) == 0 then return 1 end
  redis.call('HSET', keys[1], args[4], free[1], args[5], free[2], args[6], free[3], args[7], free[4])
  redis.call('ZADD', keys[3], args[2], id)
  return 1
end

-- extend(id, expiry)
local function extend(keys, args)
  if redis.call('HEXISTS', keys[2], args[1]) == 0 then return 0 end
  redis.call('ZADD', keys[3], 'GT', args[2], args[1])
  return 1
end

-- release(id)
local function release(keys, args)
  local id = args[1]
  local record = redis.call('HGET', keys[2], id)
  if not record then return 0 end
  local kbps, a, b, c, d = string.match(record, '(%d+) (%d+) (%d+) (%d+) (%d+)')
  kbps = tonumber(kbps)
  local free = redis.call('HMGET', keys[1], a, b, c, d)
  redis.call('HSET', keys[1], a, free[1] + kbps, b, free[2] + kbps, c, free[3] + kbps, d, free[4] + kbps)
  redis.call('HDEL', keys[2], id)
  redis.call('ZREM', keys[3], id)
  return 1
end

redis.register_function('reserve', reserve)
redis.register_function('extend', extend)
redis.register_function('release', release)
