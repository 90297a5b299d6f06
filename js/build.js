// Builds the package into dist/, and the gateway's page into the Go package that embeds it.
// With --check it writes no page, and fails if the one that is there is out of date.
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { build } from "esbuild";

const pageFolder = "../internal/gateway/public/page";
const common = { bundle: true, minify: true, format: "esm", target: "es2022", legalComments: "none", metafile: true };

/** Returns the licences of the libraries that a build has bundled. */
function licenses({ metafile }) {
  const folders = Object.keys(metafile.inputs).flatMap(
    (path) => path.match(/.*node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? [],
  );
  const texts = [...new Set(folders)].sort().map((folder) => {
    const { name, version, license } = JSON.parse(readFileSync(`${folder}/package.json`, "utf8"));
    const file = readdirSync(folder).find((each) => /^licen[cs]e(-mit)?(\.\w+)?$/i.test(each));
    return `${name} ${version} (${license})\n\n${file ? readFileSync(`${folder}/${file}`, "utf8").trim() : ""}\n`;
  });
  return texts.join("\n----\n\n");
}

rmSync("dist", { recursive: true, force: true });
const library = await build({
  ...common,
  entryPoints: ["src/browser.ts", "src/node.ts"],
  outdir: "dist",
  splitting: true,
  external: ["node:*", "assert", "buffer", "dns", "events", "http", "https", "net", "stream", "tls", "url", "util"],
  // The proxy agents are loaded only in Node, and some of their parts call require.
  banner: { js: "const require=(name)=>process.getBuiltinModule(name);" },
});
writeFileSync("dist/licenses.txt", licenses(library));
const declarations = "--declaration --emitDeclarationOnly --strict --skipLibCheck --module nodenext --outDir dist";
execFileSync("node_modules/.bin/tsc", [...declarations.split(" "), "src/browser.ts", "src/node.ts"], {
  stdio: "inherit",
});

const page = await build({ ...common, entryPoints: ["page/page.ts"], write: false });
const heading = '// Built from js/page by "make js-build". Do not edit. licenses.txt has the libraries in it.\n';
for (const [name, text] of [
  ["page.js", heading + page.outputFiles[0].text],
  ["licenses.txt", licenses(page)],
]) {
  if (!process.argv.includes("--check")) {
    writeFileSync(`${pageFolder}/${name}`, text);
  } else if (readFileSync(`${pageFolder}/${name}`, "utf8") !== text) {
    throw new Error(`the gateway's ${name} is out of date; run "make js-build"`);
  }
}
