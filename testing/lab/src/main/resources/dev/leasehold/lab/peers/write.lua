-- Applies one write to the keys in KEYS (two for a transfer inside this shard), or refuses it.
-- ARGV: the write's 8-byte tag, its receipt's key or '', and then each key's change of balance.
-- Answers '+' and each key's new state, or '-' and the state that had too little gold.
local receipt = ARGV[2]
if receipt ~= '' then
  local first = redis.call('GET', receipt)
  if first then return first end
end
local tagHigh, tagLow = struct.unpack('>i4i4', ARGV[1])
local answer = '+'
for i, key in ipairs(KEYS) do
  local state = redis.call('GETRANGE', key, 0, 23)
  local balance, writes, high, low = struct.unpack('>i8i8i4i4', state)
  balance = balance + tonumber(ARGV[2 + i])
  -- Only the first key can lose gold, so nothing has been written yet.
  if balance < 0 then
    answer = '-' .. state
    break
  end
  state = struct.pack('>i8i8i4i4', balance, writes + 1, bit.bxor(high, tagHigh), bit.bxor(low, tagLow))
  redis.call('SETRANGE', key, 0, state)
  answer = answer .. state
end
if receipt ~= '' then redis.call('SET', receipt, answer, 'EX', 86400) end
return answer
