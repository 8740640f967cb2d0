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
      answer = { retry: true, title: 'No answer', detail: (noAnswer.cause ?? noAnswer).message };
    }
    if (answer.retry === false) throw new Error(`${answer.title}: ${answer.detail}`);
    if (Date.now() > giveUpAt) throw new Error('No final answer, so the outcome is unknown');
    console.log(`retrying after ${members[member]}: ${answer.title}`);
    if (current === member) current = (member + 1) % members.length;
    await sleep(500 + Math.random() * 1000);
  }
}

async function buy() {
  // The key and the body are made once, before the first try. A shop that must survive its own
  // crash stores them with the order.
  const order = randomUUID();
  const { result } = await call('/v1/procedures/buy/1', {
    method: 'POST',
    headers: { 'Idempotency-Key': `${order}@${new Date().toISOString()}` },
    body: JSON.stringify({
      keys: [{ table: 'player', key: player }],
      argument: { kind, item: `${kind}:${order}` },
    }),
  });
  console.log(`bought ${result.item} for ${result.price}`);
}

let left = Number(count);
async function shopper() {
  while (left-- > 0) await buy();
}

try {
  await Promise.all(Array.from({ length: 8 }, shopper));
  // A Java long comes as a string, since a JavaScript number could round it.
  const { gold } = await call(`/v1/tables/player/keys/${encodeURIComponent(player)}`);
  console.log(`${player} has ${BigInt(gold)} gold`);
} catch (failure) {
  console.error(failure.message);
  process.exitCode = 1;
}
