// A real OpenID Connect provider on loopback: `node provider.mjs PACKAGES PORT CONTROL`.
// CONTROL is a JSON file that is read for each request. It has the `accounts`, and perhaps a `fault` to put into a reply.
import { constants, createHmac, createPrivateKey, createPublicKey, generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { pathToFileURL } from "node:url";

const [packages, port, controlFile] = process.argv.slice(2);
const { default: Provider } = await import(pathToFileURL(createRequire(`${packages}/`).resolve("oidc-provider")));
const control = () => JSON.parse(readFileSync(controlFile, "utf8"));

// By way of PEM, since Node 20 can deadlock when it exports a key that it has just generated.
function newKey(kind, options) {
  const { privateKey } = generateKeyPairSync(kind, { ...options, privateKeyEncoding: { type: "pkcs8", format: "pem" } });
  return { privateKey: createPrivateKey(privateKey), publicKey: createPublicKey(privateKey) };
}

// Every start has new keys.
const rsaKey = () => newKey("rsa", { modulusLength: 2048 });
const [rsa, unpublished, ec] = [rsaKey(), rsaKey(), newKey("ec", { namedCurve: "P-256" })];
const client = (client_id, id_token_signed_response_alg, client_secret) => ({
  client_id,
  client_secret,
  id_token_signed_response_alg,
  token_endpoint_auth_method: client_secret ? "client_secret_basic" : "none",
  grant_types: ["urn:ietf:params:oauth:grant-type:device_code"],
  response_types: [],
  redirect_uris: [],
});
const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [client("mesh", "RS256", "a secret: 100% +&/"), client("public-ps", "PS256"), client("public-es", "ES256")],
  jwks: { keys: [rsa, ec].map((key) => ({ ...key.privateKey.export({ format: "jwk" }), kid: randomUUID() })) },
  cookies: { keys: [randomUUID()] },
  claims: { email: ["email", "email_verified"], groups: ["groups"] },
  features: { deviceFlow: { enabled: true } },
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ ...control().accounts[sub], sub }) }),
});

const signers = {
  own: (text) => sign("sha256", text, rsa.privateKey),
  unpublished: (text) => sign("sha256", text, unpublished.privateKey),
  pss: (text) => sign("sha256", text, { key: rsa.privateKey, padding: constants.RSA_PKCS1_PSS_PADDING, saltLength: 32 }),
  public_key_as_secret: (text) => createHmac("sha256", rsa.publicKey.export({ type: "spki", format: "pem" })).update(text).digest(),
  nobody: () => Buffer.alloc(0),
};

function altered(token, { header, claims, signer = "own" }) {
  const parts = [header, claims].map((changes, at) => {
    const part = { ...JSON.parse(Buffer.from(token.split(".")[at], "base64url")), ...changes };
    return Buffer.from(JSON.stringify(part, (_, value) => value ?? undefined)).toString("base64url");
  });
  return [...parts, signers[signer](Buffer.from(parts.join("."))).toString("base64url")].join(".");
}

provider.use(async (context, next) => {
  const { fault = {} } = control();
  if (context.path === "/token") console.log(`polled ${Date.now()}`);
  if (fault.errors?.[context.path]) {
    [context.status, context.body] = fault.errors[context.path];
    return;
  }
  await next();
  // The usual 5 s would only slow the tests.
  if (context.body?.device_code) context.body.interval = 1;
  if (context.body?.id_token && fault.id_token) context.body.id_token = altered(context.body.id_token, fault.id_token);
  if (context.status === 200 && fault.fields?.[context.path]) Object.assign(context.body, fault.fields[context.path]);
});
provider.listen(Number(port), "127.0.0.1", () => console.log("listening"));
