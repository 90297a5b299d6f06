// Go's tests of lying gateways run this as one of their readers. It makes one lookup, with all of its pages.
import { Client, folderMarks } from "lanternway";

const [link, text] = process.argv.slice(2);
const { Dir, Gateways, Limit, Owner, Label, Magnet, Content } = JSON.parse(text);
const client = new Client({ link, gateways: Gateways, marks: folderMarks(Dir) });
const statuses = { found: "settled", "not-found": "not found", unconfirmed: "unconfirmed" };
const records = [];
let answer;
do {
  answer = await (Label
    ? client.pointer(Owner, Label)
    : client.find(Magnet || Content, { limit: Limit || 20, cursor: answer?.next }));
  records.push(...(answer.records ?? answer.unconfirmed ?? []));
} while (answer.next);
console.log(JSON.stringify({ status: statuses[answer.status], records }));
