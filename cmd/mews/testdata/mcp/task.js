// The official TypeScript client drives `mews mcp`. Like an agent, it learns what to do from the replies.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";

async function connect(command, args, env = {}) {
  const client = new Client({ name: "test", version: "1" });
  const transport = new StdioClientTransport({ command, args, env: { ...process.env, ...env } });
  await client.connect(transport);
  const call = async (name, args = {}, isError = false) => {
    const result = await client.callTool({ name, arguments: args });
    const texts = result.content.map((c) => c.text);
    console.log(`> ${name} ${JSON.stringify(args)}\n${texts.join("\n")}\n`);
    assert.equal(result.isError ?? false, isError);
    return { body: texts[0], all: texts.join("\n") };
  };
  return { client, call, pid: transport.pid };
}

const mews = (...args) => execFileSync("mews", args, { encoding: "utf8" });

// Every tool of the reference server is there, and takes the same arguments.
{
  const shapes = async ({ client }) => {
    const { tools } = await client.listTools();
    await client.close();
    const bare = (key, value) => (key === "description" || key === "$schema" ? undefined : value);
    return Object.fromEntries(tools.map((t) => [t.name, JSON.parse(JSON.stringify(t.inputSchema, bare))]));
  };
  const theirs = await shapes(await connect("node_modules/.bin/mcp-server-filesystem", ["."]));
  const ours = await shapes(await connect("mews", ["mcp"]));
  assert.equal(Object.keys(theirs).length, 14);
  for (const name in theirs) assert.deepEqual({ [name]: ours[name] }, { [name]: theirs[name] });
}

// Bob knows nothing of transactions.
const bob = await connect("mews", ["mcp", "--root", "/work"]);
const top = (await bob.call("list_allowed_directories")).body.split("\n")[1];
await bob.call("write_file", { path: `${top}/src/lib.js`, content: "export function greet() {}\n" });
await bob.call("write_file", { path: `${top}/src/main.js`, content: "greet();\n" });

// Ann renames a function.
let ann = await connect("mews", ["mcp"]);
async function rename() {
  const { body } = await ann.call("grep", { pattern: "greet(", fixed: true, filesOnly: true });
  for (const path of body.split("\n")) {
    await ann.call("edit_file", { path, edits: [{ oldText: "greet(", newText: "welcome(" }] });
  }
}
await ann.call("begin");
await rename();
assert.equal(mews("cat", "src/main.js"), "greet();\n");

// Meanwhile Bob changes one of her files, and adds a use in a new one.
await bob.call("edit_file", { path: `${top}/src/main.js`, edits: [{ oldText: "();\n", newText: "();\nleave();\n" }] });
await bob.call("write_file", { path: `${top}/src/more.js`, content: "greet();\n" });
await bob.client.close();

assert.match((await ann.call("append", { path: "/NEWS", content: "greet is now welcome\n" })).all, /CONFLICT/);
const refusal = (await ann.call("commit", {}, true)).all;
for (const part of [/src\/more\.js: created/, /^\+leave\(\);$/m, /call retry/]) assert.match(refusal, part);
const [id] = (await ann.call("retry")).all.match(/[0-9a-f]{32}/);

// Her server is killed, and another takes over the work.
process.kill(ann.pid, "SIGKILL");
await ann.client.close();
ann = await connect("mews", ["mcp"], { MEWS_TXN: id });

const todo = (await ann.call("check")).all;
for (const [, path] of todo.matchAll(/^- read (\S+) again/gm)) await ann.call("read_text_file", { path });
assert.match(todo, /^- search \. again/m);
await rename();
assert.match((await ann.call("commit", { message: "Rename greet" })).all, /^Committed/);
await ann.client.close();

assert.equal(mews("cat", "src/lib.js"), "export function welcome() {}\n");
assert.equal(mews("cat", "src/main.js"), "welcome();\nleave();\n");
assert.equal(mews("cat", "src/more.js"), "welcome();\n");
assert.equal(mews("cat", "NEWS"), "greet is now welcome\n");
