--!optimize 2
-- Builds a script's globals, and returns them with the function that runs a script.
--
-- Only what is named here can be reached. A function of Luau's that can take longer than it allocates
-- is wrapped, so that it pays beforehand. Each call and each return is work, so the first line has
-- the small helpers inlined.

local native = ...
local call, charge, afford, screen_pattern = native.call, native.charge, native.afford, native.screen_pattern

local function pick(library, names)
  local picked = {}
  for name in string.gmatch(names, "%S+") do
    picked[name] = library[name]
  end
  return picked
end

local function length(value)
  local kind = type(value)
  return (kind == "string" or kind == "table") and rawlen(value) or 0
end

local MAX_INT = 2 ^ 31 - 1

-- Of a number that is too large for an `int`, Redis keeps the lowest bits of 64, and Luau none.
local function int(value)
  value += 0
  if value >= -MAX_INT and value <= MAX_INT then
    return value
  end
  return math.abs(value) < 2 ^ 63 and (math.modf(value) % 2 ^ 32 + 2 ^ 31) % 2 ^ 32 - 2 ^ 31 or 0
end

local globals = pick(_G, "assert error getmetatable ipairs next pairs rawequal rawget rawset select setmetatable type")
globals._G, globals._VERSION = globals, "Lua 5.1"
globals.cjson, globals.cmsgpack, globals.struct = native.cjson, native.cmsgpack, native.struct
globals.bit, globals.__select = native.bit, select
globals.KEYS, globals.ARGV = {}, {}

-- The state of the run that is under way.
local is_resp3, protected_calls

---------------------------------------------------------------------------------------------------- errors

local function halt_if_out_of_memory(problem)
  if problem == "not enough memory" then
    native.run_out_of_memory()
  end
end

-- An error of the library's own is made to name the script's line, as in Redis.
local function caught(problem)
  halt_if_out_of_memory(problem)
  charge(type(problem) == "userdata" and 2500 or 700)
  if type(problem) == "userdata" or type(problem) == "string" then
    return native.locate(problem)
  end
  return problem
end

-- As in Redis, `pcall` catches a command's error as its text.
local function caught_as_text(problem)
  problem = caught(problem)
  local err = type(problem) == "table" and rawget(problem, "err")
  return type(err) == "string" and err or problem
end

-- Luau may call no handler when it is out of memory.
local function leave(has_succeeded, ...)
  protected_calls -= 1
  if not has_succeeded then
    halt_if_out_of_memory(...)
  end
  return has_succeeded, ...
end

local function protect(task, handler, ...)
  protected_calls += 1
  return leave(xpcall(task, handler, ...))
end

function globals.pcall(task, ...)
  return protect(task, caught_as_text, ...)
end

function globals.xpcall(task, handler)
  return protect(task, function(problem)
    return handler(caught(problem))
  end)
end

---------------------------------------------------------------------------------------------------- base

function globals.tostring(value)
  return value == native.cjson.null and "userdata: (nil)" or tostring(value)
end

function globals.tonumber(value, base)
  if type(value) == "string" and #value > 32 then
    charge(#value)
  end
  return tonumber(value, base)
end

function globals.unpack(list, first, last)
  if first and first * first >= 2 ^ 62 or last and last * last >= 2 ^ 62 then
    first, last = first and int(first), last and int(last)
  end
  local count = (last or length(list)) - (first or 1)
  if count >= 8000 then
    error("too many results to unpack", 2)
  end
  charge(count)
  return unpack(list, first, last)
end

---------------------------------------------------------------------------------------------------- string

local strings = pick(string, "char len")
globals.string = strings

-- A result that exists already is not allocated again.
for _, name in { "lower", "reverse", "upper" } do
  local change = string[name]
  strings[name] = function(subject)
    charge(length(subject) / 4)
    return change(subject)
  end
end

-- Luau takes any index beyond 32 bits for the lowest there is, and Redis only one beyond 64.
function strings.sub(subject, first, last)
  first = first and first + 0 > MAX_INT and first + 0 < 2 ^ 63 and MAX_INT or first
  last = last and last + 0 > MAX_INT and last + 0 < 2 ^ 63 and MAX_INT or last
  local part = string.sub(subject, first, last)
  if #part > 256 then
    charge(#part / 16)
  end
  return part
end

function strings.byte(subject, first, last)
  first = first and first + 0 > MAX_INT and first + 0 < 2 ^ 63 and MAX_INT or first
  last = last and last + 0 > MAX_INT and last + 0 < 2 ^ 63 and MAX_INT or last
  if last then
    charge(math.min(length(subject), 8000))
  end
  return string.byte(subject, first, last)
end

function strings.rep(unit, count)
  local repeated = string.rep(unit, int(count))
  charge(#repeated / 32)
  return repeated
end

-- Redis passes most values through C, which ends a string at a zero byte.
local function screen_format(template, values)
  local place = 0
  for options, letter in string.gmatch(template, "%%([^%a%%]*)(.)") do
    place += letter == "%" and 0 or 1
    local value = values[place]
    if letter == "c" and math.modf(value) % 256 == 0 then
      error("Redis drops a zero byte that is formatted with %c; use string.char")
    elseif letter == "s" and type(value) == "string" and (#value < 100 or string.find(options, ".", 1, true)) then
      local most = tonumber(string.match(options, "%.(%d+)")) or 100
      if string.find(string.sub(value, 1, most), "\0", 1, true) then
        error("Redis ends a string at a zero byte when it is formatted with %s; use ..")
      end
    end
  end
end

function strings.format(template, ...)
  local values, work = table.pack(...), length(template) / 2
  for place = 1, values.n do
    local value = values[place]
    work += 30 + (type(value) == "number" and math.abs(select(2, math.frexp(value))) or length(value) / 2)
  end
  charge(work)
  local result = string.format(template, ...)
  if string.find(result, "\0", 1, true) then
    screen_format(template, values)
  end
  return result
end

-- Luau counts a pattern's moves, but not its runs along the subject. This is the most that they can be.
local function scanning(bytes, pattern)
  local may_rescan = type(pattern) == "string" and string.find(pattern, "%%[b1-9]")
  return (bytes + 1) * (length(pattern) + (may_rescan and bytes / 8 or 0)) / 8
end

local function paid(pattern, first, last, ...)
  if not first then
    return nil
  end
  charge(scanning(last - first + 1, pattern))
  return first, last, ...
end

local function find(subject, pattern, start, is_plain)
  local first, last = native.find_literal(subject, pattern, start, is_plain)
  if first then
    return first, last
  elseif first == nil then
    return nil
  end
  screen_pattern(pattern)
  afford(scanning(length(subject), pattern))
  return paid(pattern, string.find(subject, pattern, last))
end
strings.find = find

local function matched(subject, first, last, ...)
  if select("#", ...) > 0 then
    return ...
  end
  return first and string.sub(subject, first, last)
end

function strings.match(subject, pattern, start)
  screen_pattern(pattern)
  return matched(subject, find(subject, pattern, start))
end

function strings.gmatch(subject, pattern)
  screen_pattern(pattern)
  charge(scanning(length(subject), pattern))
  return string.gmatch(subject, pattern)
end

function strings.gsub(subject, pattern, with, most)
  screen_pattern(pattern)
  local template = type(with) == "string" and #with or 0
  if template > 1 and string.find(with, "%", 1, true) then
    with = native.unescape(with)
  end
  charge(scanning(length(subject), pattern))
  -- Each match goes through all of the template, even if that adds nothing.
  local affordable = afford(0) // (template + 1) + 1
  most = most and math.min(int(most), affordable) or affordable
  local result, count = string.gsub(subject, pattern, with, most)
  charge(count * (template + 1) + 1 + template / 32)
  return result, count
end

getmetatable("").__index = strings

---------------------------------------------------------------------------------------------------- table

local tables = pick(table, "foreach foreachi getn maxn")
globals.table = tables

function tables.insert(list, ...)
  if select("#", ...) > 1 then
    if ... + 0 < 1 or ... + 0 > MAX_INT then
      error("bad argument #2 to 'insert' (position out of bounds)")
    end
    charge((length(list) - ...) / 4)
  end
  table.insert(list, ...)
end

function tables.remove(list, place)
  if place then
    place = int(place)
    charge((length(list) - place) / 4)
  end
  return table.remove(list, place)
end

function tables.concat(list, separator, first, last)
  charge(4 * ((last or length(list)) - (first or 1)))
  local joined = table.concat(list, separator, first, last)
  charge(#joined / 16)
  return joined
end

local LOG_OF_2 = math.log(2)

function tables.sort(list, order)
  charge(2 * length(list) * math.log(length(list) + 1) / LOG_OF_2)
  -- Luau's own comparison would never be interrupted, however long the strings, nor would its functions.
  if order and native.is_builtin(order) then
    return table.sort(list, function(a, b)
      return order(a, b)
    end)
  end
  table.sort(list, order or function(a, b)
    return a < b
  end)
end

---------------------------------------------------------------------------------------------------- math

globals.math = pick(math, [[
  abs acos asin atan atan2 ceil cos cosh deg exp floor fmod frexp huge ldexp log log10
  max min modf pi pow rad sin sinh sqrt tan tanh
]])
globals.math.mod = math.fmod
globals.math.random, globals.math.randomseed = native.math.random, native.math.randomseed

---------------------------------------------------------------------------------------------------- redis

local redis = {
  LOG_DEBUG = 0, LOG_VERBOSE = 1, LOG_NOTICE = 2, LOG_WARNING = 3,
  REDIS_VERSION = "7.0.15", REDIS_VERSION_NUM = 0x07000f,
  sha1hex = native.sha1hex,
}
globals.redis = redis

local WRONG_ARGUMENTS = "ERR wrong number or type of arguments"

function redis.pcall(...)
  return (call(is_resp3, false, ...))
end

function redis.call(...)
  local reply, is_error = call(is_resp3, false, ...)
  if is_error then
    error(reply)
  end
  return reply
end

-- What `redis.call` becomes where it is a statement.
function redis._run(...)
  local reply, is_error = call(is_resp3, protected_calls == 0, ...)
  if is_error then
    error(reply)
  end
end

-- An error of one word gets `ERR` for its code.
function redis.error_reply(message)
  if type(message) ~= "string" then
    return { err = WRONG_ARGUMENTS }
  end
  message = string.sub(message, string.byte(message) == string.byte("-") and 2 or 1)
  return { err = find(message, " ") and message or "ERR " .. message }
end

function redis.status_reply(message)
  return type(message) == "string" and { ok = message } or { err = WRONG_ARGUMENTS }
end

function redis.setresp(version)
  if tonumber(version) ~= 2 and tonumber(version) ~= 3 then
    error({ err = "ERR RESP version must be 2 or 3." })
  end
  is_resp3 = tonumber(version) == 3
end

-- A script may run several times on several nodes for one effect, so its messages are dropped.
function redis.log() end

-- It is always a script's effects that are replicated.
function redis.replicate_commands()
  return true
end

---------------------------------------------------------------------------------------------------- running

setmetatable(globals, table.freeze({
  __index = function(_, name)
    error(`Script attempted to access nonexistent global variable '{name}'`, 2)
  end,
}))
for _, value in pairs(globals) do
  if type(value) == "table" then
    native.freeze(value)
  end
end
native.freeze(getmetatable(""))

local line

local function uncaught(problem)
  line = native.line()
  problem = caught(problem)
  if type(problem) ~= "table" then
    return "ERR " .. tostring(problem)
  end
  local err = rawget(problem, "err")
  return type(err) == "string" and err or "ERR unknown error"
end

-- Returns the script's value and whether it chose RESP3, or else its error and, third, the line of that.
return globals, function(script)
  is_resp3, protected_calls, line = false, 0, 0
  local has_succeeded, value = leave(xpcall(script, uncaught))
  return value, is_resp3, not has_succeeded and line or nil
end
