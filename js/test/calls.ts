// This is only compiled, against the installed package's types.
import { type Answer, Client, InvalidError, type Marks, memoryMarks } from "lanternway";

const marks: Marks = memoryMarks();
const client = new Client({ link: "lanternway:…", gateways: ["https://gateway.example.org"], marks });
const answer: Answer = await client.find("c12fe1c06bba254a9dc9f519b335aa7c1367a88a", { limit: 50 });

// @ts-expect-error An answer has records only once its status says so.
answer.records;
if (answer.status === "found") {
  const urls: string[] = answer.records.flatMap((record) => record.urls);
  throw new InvalidError(urls.join());
}
