-- For wrk: -- read|earn TABLE. A key's share falls as one over its rank, among 100,000.
local threads = 0

function setup(thread)
  threads = threads + 1
  thread:set("seed", os.time() * 100 + threads)
end

function init(args)
  call, name, count = args[1], args[2], 0
  math.randomseed(seed)
  wrk.headers["Authorization"] = "Bearer " .. os.getenv("TOKEN")
end

function request()
  local key = "p" .. (math.floor(100000 ^ math.random()) - 1)
  if call == "read" then
    return wrk.format("GET", "/v1/tables/" .. name .. "/keys/" .. key)
  end
  count = count + 1
  wrk.headers["Idempotency-Key"] = string.format("%d-%d@%s", seed, count, os.date("!%Y-%m-%dT%H:%M:%SZ"))
  local body = '{"keys":[{"table":"' .. name .. '","key":"' .. key .. '"}],"argument":1}'
  return wrk.format("POST", "/v1/procedures/earn/1", nil, body)
end

function done(summary, latency)
  local errors = summary.errors
  io.write(string.format("result %d/s, p50 %d us, p99 %d us, %d errors\n",
    summary.requests * 1e6 / summary.duration, latency:percentile(50), latency:percentile(99),
    errors.status + errors.connect + errors.read + errors.write + errors.timeout))
end
