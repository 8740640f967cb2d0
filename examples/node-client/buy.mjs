// Buys items for a player through leasehold-http, and pays for each once, whichever member dies.
//
//   LEASEHOLD_TOKEN=lh_shop_... node buy.mjs http://127.0.0.1:7480,http://127.0.0.1:7481 ada sword [COUNT]
//
// It needs Node 18 or later, and a token with the rights read:player and run:buy:player.
import { randomUUID } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';

const [urls, player, kind, count = '1'] = process.argv.slice(2);
const token = process.env.LEASEHOLD_TOKEN;
if (!kind || !token || !(Number(count) >= 1)) {
  console.error('usage: LEASEHOLD_TOKEN=SECRET node buy.mjs URL[,URL...] PLAYER KIND [COUNT]');
  process.exit(2);
}

const members = urls.split(',');
let current = 0;

/** Sends one request, unchanged, to one member after another until its answer is final. */
async function call(path, request = {}) {
  const giveUpAt = Date.now() + 60_000;
  const key = request.headers?.['Idempotency-Key'];
  let mayHaveRun = false;
  for (;;) {
    const member = current;
    let answer;
    try {
      const response = await fetch(members[member] + path, {
        ...request,
        headers: { ...request.headers, Authorization: `Bearer ${token}` },
        signal: AbortSignal.timeout(10_000),
      });
      answer = await response.json();
      if (response.ok) return answer;
    } catch (noAnswer) {
      // The write may have been applied. Only a retry under the same key can tell.
      answer = { title: 'No answer', detail: (noAnswer.cause ?? noAnswer).message };
    }
    // 'not-run' speaks only of this try, and 'refused' of all of them.
    if (answer.outcome !== 'not-run') mayHaveRun = answer.outcome !== 'refused';
    if (answer.retry === false || Date.now() > giveUpAt) {
      const doubt = key && mayHaveRun ? `The outcome of ${key} is unknown. ` : '';
      throw new Error(`${doubt}${answer.title}: ${answer.detail}`);
    }
    console.log(`retrying after ${members[member]}: ${answer.title}`);
    if (current === member) current = (member + 1) % members.length;
    await sleep(500 + Math.random() * 1000);
  }
}

async function buy() {
  // The key and the body are made once, before the first try. A shop that must survive its own
  // crash stores them with the order.
  const order = randomUUID();
  const item = `${kind}:${order}`;
  const { result } = await call('/v1/procedures/buy/1', {
    method: 'POST',
    headers: { 'Idempotency-Key': `${order}@${new Date().toISOString()}` },
    body: JSON.stringify({
      keys: [{ table: 'player', key: player }],
      argument: { kind, item },
    }),
  });
  // During a deploy, a member may know that the purchase was made but be unable to read its result.
  console.log(`bought ${item} for ${result?.price ?? 'a price that this member cannot tell'}`);
}

let left = Number(count);
async function shopper() {
  // Each failure is reported, since several purchases may be in doubt at once.
  while (left-- > 0 && !process.exitCode) await buy().catch(report);
}

function report(failure) {
  console.error(failure.message);
  process.exitCode = 1;
}

async function showGold() {
  // A Java long comes as a string, since a JavaScript number could round it.
  const { gold } = await call(`/v1/tables/player/keys/${encodeURIComponent(player)}`);
  console.log(`${player} has ${BigInt(gold)} gold`);
}

await Promise.all(Array.from({ length: 8 }, shopper));
if (!process.exitCode) await showGold().catch(report);
