openapi: 3.0.3
info:
  title: What a Larkcast node asks of its application
  version: "1"
  description: >-
    The application serves these paths, at the addresses in the node's settings judge_blocks, judge_votes, judge_topics, signer and serve. An answer
    in JSON has at most 64 KiB. Any other answer than those here is a failure: not_yet from a judge, and signer_failed from a signer.
    sidecar.md, streams.md and topics.md are the manual.

paths:
  /v1/judge/blocks:
    post:
      operationId: judgeBlocks
      summary: Judge signed headers, before their blocks are relayed or saved.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [blocks]
              properties:
                blocks:
                  type: array
                  minItems: 1
                  maxItems: 64
                  items:
                    type: object
                    required: [producer, seq, hash, size]
                    properties:
                      producer: &hex { type: string, pattern: "^[0-9a-f]{64}$" }
                      seq: { type: integer, format: int64, minimum: 1 }
                      hash: *hex
                      size: { type: integer, minimum: 0, description: "With judge_unsealed, 0 for a block that is still being built. Its hash is then zeros." }
                      label: { type: string, description: Left out if it is empty or not UTF-8. }
                      label_base64: { type: string, format: byte, description: A label that is not UTF-8. }
      responses: &verdicts
        "200":
          description: One verdict for each item, in order, within 2 s.
          content:
            application/json:
              schema:
                type: object
                required: [verdicts]
                additionalProperties: false
                properties: { verdicts: { type: array, items: { type: string, enum: [accept, reject, not_yet] } } }

  /v1/judge/votes:
    post:
      operationId: judgeVotes
      summary: Judge votes whose signatures hold, before they are relayed or delivered.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [votes]
              properties:
                votes:
                  type: array
                  minItems: 1
                  maxItems: 64
                  items:
                    type: object
                    required: [voter, id, data]
                    properties: { voter: *hex, id: *hex, data: &bytes { type: string, format: byte } }
      responses: *verdicts

  /v1/judge/topics/{topic}:
    post:
      operationId: judgeMessages
      summary: Judge a topic's messages, before they are passed on or delivered. Anybody may have posted them.
      parameters: [{ name: topic, in: path, required: true, schema: { type: string } }]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [messages]
              properties:
                messages:
                  type: array
                  minItems: 1
                  maxItems: 64
                  items: { type: object, required: [id, from, data], properties: { id: *hex, from: *hex, data: *bytes } }
      responses: *verdicts

  /v1/sign:
    post:
      operationId: sign
      summary: Sign headers, votes, outlines, hints and parity with plain Ed25519.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key, messages]
              properties: { key: *hex, messages: { type: array, minItems: 1, maxItems: 64, items: *bytes } }
      responses:
        "200":
          description: One signature of 64 bytes for each message, in order, within 10 s for a header and 2.5 s for a vote.
          content:
            application/json:
              schema:
                type: object
                required: [signatures]
                additionalProperties: false
                properties: { signatures: { type: array, items: *bytes } }

  /v1/services/{service}:
    post:
      operationId: serve
      summary: Answer another node's request to one of the services in the node's settings.
      parameters:
        - { name: service, in: path, required: true, schema: { type: string } }
        - { name: Larkcast-Peer, in: header, required: true, description: "The caller's key, which its session has proved.", schema: *hex }
      requestBody:
        content: { application/octet-stream: { schema: { type: string, format: binary, maxLength: 262144 } } }
      responses:
        "200":
          description: The answer, with a Content-Length or in chunks, within a minute plus the time that the caller takes to read it. A caller over HTTP takes up to 32 MiB.
          content: { application/octet-stream: { schema: { type: string, format: binary } } }
        "429": &busy { description: The caller gets peer_busy. }
        "503": *busy
        default: { description: The caller gets aborted. }
