"""Sends requests to any store node, repeats them, and records every attempt."""

import asyncio
import collections
import json

from driver.addresses import CLIENT_PORT, DRIVER_ADDRESS, get_address
from driver.waiting import read_clock
from tenant_history.objects import INFINITY, parse_rule


class RecordingClient:
    def __init__(self, state, probes):
        self.state, self.random, self.probes = state, state.random, probes
        self.idle_connections = collections.defaultdict(list)

    async def send_request(self, method, path, payload, token, headers=(), timeout=25, store=None):
        store = store or self.random.choice(self.state.cluster.stores)
        writer = None
        try:
            async with asyncio.timeout(timeout):
                pool = self.idle_connections[store]
                while pool and (pool[-1][0].at_eof() or pool[-1][1].is_closing()):
                    pool.pop()[1].close()
                reader, writer = (
                    pool.pop()
                    if pool
                    else await asyncio.open_connection(
                        get_address(store),
                        CLIENT_PORT,
                        ssl=self.state.cluster.tls_context,
                        local_addr=(DRIVER_ADDRESS, 0),
                        limit=1 << 24,
                    )
                )
                lines = [
                    f"{method} {path} HTTP/1.1",
                    "Host: store",
                    f"Authorization: Bearer {token}",
                    f"Content-Length: {len(payload)}",
                    *headers,
                ]
                writer.write("\r\n".join(lines).encode() + b"\r\n\r\n" + payload)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                if "content-length: " in head:
                    content = await reader.readexactly(int(head.split("content-length: ")[1].split("\r")[0]))
                else:
                    content = b""
                    while size := int(await reader.readline(), 16):
                        content += (await reader.readexactly(size + 2))[:-2]
                    await reader.readline()
                pool.append((reader, writer))
                return int(head[9:12]), json.loads(content)
        except (OSError, EOFError, ValueError, TimeoutError):
            if writer:
                writer.transport.abort()
            return 0, {}

    async def read_path(self, caller, path):
        sent = read_clock()
        status, reply = await self.send_request(
            "GET", path, b"", caller["token"], timeout=12 if "/changes/" in path else 3
        )
        received, stored = read_clock(), reply
        if "rules" in reply:
            stored = {**reply, "rules": frozenset(map(parse_rule, reply["rules"]))}
        self.state.record["reads"].append(
            {
                "caller": caller["name"],
                "tenant": caller["tenant"],
                "path": path,
                "sent": sent,
                "received": received,
                "status": status,
                "reply": stored,
            }
        )
        if status == 200 and "version" in reply and "?" not in path:
            self.state.versions[path].append(reply["version"])
        if status == 200 and reply.get("state") == "enforced":
            self.probes.probe_burst()
        return status, reply

    async def write_path(
        self, caller, method, path, body=None, if_match=None, predecessor=None, key=None, must_wait=False, has_key=True
    ):
        """Repeats the write under one key until it is committed or refused. Returns the final (status, reply).

        Without `has_key` it sends one attempt with no Idempotency-Key."""
        key, payload = key or f"k{next(self.state.counter)}", b"" if body is None else json.dumps(body).encode()
        write = {
            "key": key,
            "author": caller["name"],
            "role": caller["role"],
            "tenant": caller["tenant"],
            "method": method,
            "path": path,
            "body": body,
            "body_start": payload[:512].decode(),
            "if_match": if_match,
            "predecessor": predecessor,
            "attempts": [],
        }
        self.state.record["writes"].append(write)
        write["has_key"] = has_key
        headers = (
            [f"Idempotency-Key: {key}"] * has_key
            + [f'If-Match: "{if_match}"'] * (if_match is not None)
            + [f"Epochwall-After: {predecessor}"] * bool(predecessor)
        )

        async def send_attempt(query, delay=0):
            await asyncio.sleep(delay)
            attempt = {"sent": read_clock(), "query": query, "received": INFINITY, "status": 0, "reply": {}}
            write["attempts"].append(attempt)
            failover = ["Epochwall-Failover: true"] * (self.random.random() < 0.3)
            status, reply = await self.send_request(
                method, path + query, payload, caller["token"], headers + failover, timeout=12
            )
            attempt.update(received=read_clock(), status=status, reply=reply)
            if status == 200:
                self.probes.probe_burst(path)
            return status, reply

        refusal_count, deadline = 0, read_clock() + 90
        while read_clock() < deadline:
            query = self.random.choices(
                [
                    "?timeout_ms=10000",
                    "?wait=false&timeout_ms=10000",
                    f"?timeout_ms={self.random.choice([1, 3, 10, 50, 300])}",
                ],
                [6, self.state.options.no_wait_weight * (not must_wait), 2],
            )[0]
            if has_key and self.random.random() < self.state.options.hedge_rate:
                results = await asyncio.gather(
                    send_attempt(query), send_attempt("?timeout_ms=10000", self.random.choice([0, 0.001, 0.01]))
                )
                status, reply = min(
                    results,
                    key=lambda result: (result[0] != 200, "revision" not in result[1], not 400 <= result[0] < 500),
                )
            else:
                status, reply = await send_attempt(query)
            if "revision" in reply:
                self.state.versions[path.removesuffix("/rollback")].append(reply["revision"])
                if status in (200, 409):
                    return status, reply
                if not has_key or not must_wait and self.random.random() < 1 - 0.6 / self.state.options.no_wait_weight:
                    asyncio.create_task(self.follow_change(caller, reply["revision"]))
                    return status, reply
            elif not has_key:
                return status, reply
            elif status == 424 and (refusal_count := refusal_count + 1) < 3:
                pass
            elif 400 <= status < 500 and status != 429 and not reply["type"].endswith("fence-pending"):
                return status, reply
            await asyncio.sleep(0.03)
        self.state.record["errors"].append(f"{method} {path} with key {key} was not resolved in 90 s: {status} {reply}")
        return status, reply

    async def follow_change(self, caller, revision):
        for _ in range(4):
            query = self.random.choice(["wait=false", "timeout_ms=10000", "timeout_ms=20"])
            if (await self.read_path(caller, f"/v1/changes/{revision}?{query}"))[0] in (200, 410):
                return
