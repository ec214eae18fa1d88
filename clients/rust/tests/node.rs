//! The client against real nodes.

mod support;

use std::{
    collections::BTreeSet,
    fs,
    future::ready,
    time::{Duration, SystemTime},
};

use larkcast::*;
use support::{HANG, Network, Node, soon, until};

/// A ready network of one node.
async fn alone(settings: &str, flags: &[&str]) -> (Network, Node) {
    let network = Network::new();
    let mut node = network.node("a");
    node.flags(flags.iter().copied());
    network.write(&[node.key], &format!("confirmations = 0\n{settings}"));
    node.start(&[]).await;
    soon("readiness", node.client.wait_ready()).await.unwrap();
    (network, node)
}

/// Starts nodes, each through the first, and waits until all are ready.
async fn start(nodes: &mut [&mut Node]) {
    let mut peers = vec![];
    for node in nodes.iter_mut() {
        node.start(&peers).await;
        peers.push(node.address.clone());
    }
    for node in nodes {
        soon("readiness", node.client.wait_ready()).await.unwrap();
    }
}

fn draft(body: impl Into<Bytes>) -> Draft {
    Draft::new(body).patience(HANG)
}

/// Returns the next step's event, and keeps its positions as an application would.
async fn event(blocks: &mut Blocks, stored: &mut Positions) -> Event {
    let step = soon("an event", blocks.next()).await.unwrap();
    stored.extend(step.reached);
    *stored = serde_json::from_str(&serde_json::to_string(stored).unwrap()).unwrap();
    step.event
}

async fn block(blocks: &mut Blocks, stored: &mut Positions) -> Block {
    loop {
        match event(blocks, stored).await {
            Event::Block(block) => return block,
            Event::Conflict(_) => {}
            other => panic!("{other:?}"),
        }
    }
}

async fn vote(votes: &mut Votes) -> Vote {
    loop {
        if let VoteEvent::Vote(vote) = soon("a vote", votes.next()).await.unwrap() {
            return vote;
        }
    }
}

/// Casts again and again, since a busy machine may refuse or lose a vote.
async fn vote_until_read(node: &Client, voter: Key, data: Vec<Bytes>, votes: &mut Votes) -> Vote {
    let options = CastOptions { voter: Some(voter), urgent: true, wait: Duration::ZERO };
    soon("a vote", async {
        loop {
            if let Err(cause) = node.cast(data.clone(), options).await {
                assert!(cause.is_transient(), "{cause}");
            }
            if let Ok(vote) = tokio::time::timeout(Duration::from_secs(1), vote(votes)).await {
                break vote;
            }
        }
    })
    .await
}

#[tokio::test]
async fn each_block_comes_once_through_kills_of_the_node_and_cancelled_reads() {
    const BLOCKS: u64 = 150;
    let (_network, mut node) = alone("", &[]).await;
    let (client, mut stored) = (node.client.clone(), Positions::default());
    let mut blocks = client.follow_retained().await.unwrap();
    assert!(matches!(event(&mut blocks, &mut stored).await, Event::Start));
    let publisher = client.clone();
    let publishing = tokio::spawn(async move {
        for seq in 1..=BLOCKS {
            publisher.publish(seq, &draft(seq.to_string().repeat(5000))).await.unwrap();
        }
    });
    for seq in 1..=BLOCKS {
        match seq % 50 {
            10 => {
                node.kill();
                node.start(&[]).await;
            }
            30 => blocks = client.follow(stored.clone()).await.unwrap(),
            _ => {}
        }
        let step = soon("a block", async {
            loop {
                tokio::select! {
                    step = blocks.next() => break step.unwrap(),
                    () = tokio::time::sleep(Duration::from_millis(1)) => {}
                }
            }
        })
        .await;
        stored.extend(step.reached);
        let Event::Block(block) = step.event else { panic!("{:?}", step.event) };
        assert_eq!((block.id.seq, block.body), (seq, seq.to_string().repeat(5000).into()));
    }
    publishing.await.unwrap();
}

#[tokio::test]
async fn the_largest_blocks_cross_a_network_with_either_header_version() {
    for version in [2, 3] {
        let network = Network::new();
        let (mut producer, mut reader) = (network.node("a"), network.node("b"));
        network.write(
            &[producer.key],
            &format!("confirmations = 1\nmax_block_bytes = 33554432\nheader_version = {version}"),
        );
        start(&mut [&mut producer, &mut reader]).await;
        let (began, label) = (SystemTime::now(), b"\xff &+=%/".as_slice());
        let bodies = [0, 1, 2].map(|i| Bytes::from(Hash::of([i]).0[1..].repeat(1_100_000)).slice(..32 << 20));
        let mut blocks = reader.client.follow(Positions::default()).await.unwrap();
        for (seq, body) in (1..).zip(&bodies) {
            let confirmed = producer.client.publish(seq, &draft(body.clone()).label(label)).await.unwrap();
            assert_eq!(confirmed.id, BlockId { producer: producer.key, seq, hash: Hash::of(body) });
        }
        // Together they are more than the stream reads ahead.
        for body in &bodies {
            let block = block(&mut blocks, &mut Positions::default()).await;
            assert!(block.body == body && block.label == label && !block.sibling);
            assert!(block.received_at.unwrap() > began && block.latency.is_some());
        }
        let too_large = producer.client.publish(4, &draft(vec![0; (32 << 20) + 1])).await;
        assert_eq!(too_large.unwrap_err().code(), Some(Code::TooLarge));
    }
}

#[tokio::test]
async fn a_sibling_comes_as_a_block_and_only_once() {
    let (_network, node) = alone("", &[]).await;
    let (client, mut stored) = (&node.client, Positions::default());
    let mut blocks = client.follow(stored.clone()).await.unwrap();
    let first = client.publish(1, &draft("one")).await.unwrap().id;
    client.publish(2, &draft("two")).await.unwrap();
    for body in ["one", "two"] {
        assert_eq!(block(&mut blocks, &mut stored).await.body, body);
    }
    let replacement = client.publish(2, &draft("other").replace()).await.unwrap();
    assert_eq!(replacement.siblings, [Hash::of("two")]);
    assert!(matches!(event(&mut blocks, &mut stored).await, Event::Conflict(Conflict { seq: 2, .. })));
    let sibling = block(&mut blocks, &mut stored).await;
    assert!(sibling.sibling && sibling.id == replacement.id && sibling.body == "other");

    client.publish(3, &draft("three")).await.unwrap();
    let mut resumed = client.follow(stored.clone()).await.unwrap();
    assert_eq!(block(&mut resumed, &mut stored).await.body, "three");

    // A position that proves nothing gets the earlier blocks again, and never as new ones.
    let vague =
        serde_json::json!([{ "producer": node.key, "seq": 3, "hash": Hash::of("three"), "lineage": "unknown" }]);
    let mut again = client.follow(serde_json::from_value(vague).unwrap()).await.unwrap();
    loop {
        match event(&mut again, &mut stored).await {
            Event::MaybeRepeated(block) => break assert_eq!((block.id, block.body), (first, "one".into())),
            Event::Conflict(_) => {}
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_gap_stops_the_stream_until_it_is_skipped() {
    let network = Network::new();
    let (mut producer, mut peer) = (network.node("a"), network.node("b"));
    network.write(&[producer.key, peer.key], "confirmations = 1");
    start(&mut [&mut producer, &mut peer]).await;
    for node in [&producer, &peer] {
        for seq in 1..=3 {
            node.client.publish(seq, &draft(seq.to_string())).await.unwrap();
        }
    }
    // Every disk is lost, and the network goes on from a checkpoint.
    let checkpoint = producer.cursor_after(6);
    for node in [&mut producer, &mut peer] {
        node.kill();
        fs::remove_dir_all(node.data.join("store")).unwrap();
        fs::remove_file(node.data.join("peers")).ok();
        node.flags([format!("--checkpoint={checkpoint}")]);
    }
    start(&mut [&mut producer, &mut peer]).await;
    for node in [&producer, &peer] {
        node.client.publish(4, &draft("4")).await.unwrap();
    }

    let mut stored = Positions::default();
    let mut blocks = peer.client.follow(stored.clone()).await.unwrap();
    blocks.skip_gap(); // it has told of none yet
    let mut missing = BTreeSet::from([producer.key, peer.key]);
    let mut delivered = BTreeSet::new();
    while delivered.len() < 2 {
        match soon("a gap or a block", blocks.next()).await {
            Err(Error::Gap(_)) => {
                assert!(matches!(soon("the gap again", blocks.next()).await, Err(Error::Gap(_))));
                blocks.skip_gap();
                let Event::Skipped(gap) = event(&mut blocks, &mut stored).await else { panic!("no skip") };
                for gap in gap.others.iter().chain([&gap]) {
                    assert!(missing.remove(&gap.producer) && (gap.first, gap.last) == (1, 3), "{gap}");
                }
            }
            Ok(Step { event: Event::Block(Block { id, .. }), .. }) => {
                assert!(id.seq == 4 && !missing.contains(&id.producer) && delivered.insert(id.producer), "{id:?}");
            }
            other => panic!("{other:?}"),
        }
    }
    let mut resumed = peer.client.follow(stored.clone()).await.unwrap();
    for _ in delivered {
        assert_eq!(block(&mut resumed, &mut stored).await.body, "4");
    }
}

#[tokio::test]
async fn a_proof_holds_only_for_the_whole_vote_on_its_network() {
    let (_network, node) = alone("", &[]).await;
    let mut votes = node.client.votes(VoteOptions { groups: vec![b'n', 7], ..VoteOptions::default() }).await.unwrap();
    node.client.cast(["another group", "not guilty"], CastOptions::default()).await.unwrap();
    let vote = vote(&mut votes).await;
    assert_eq!((vote.voter(), &vote.data()[..]), (node.key, &b"not guilty"[..]));
    let carried: Proof = serde_json::from_str(&serde_json::to_string(vote.proof()).unwrap()).unwrap();
    assert_eq!(carried.verify(Network::NAME).as_ref(), Ok(&vote)); // the ID and the time are the node's too
    assert_eq!(carried.verify("another network"), Err(InvalidProof::NotAVote));

    let (voter, signed, signature) = carried.parts();
    let holds = |voter, signed: &[u8], signature: &[u8]| {
        Proof::new(voter, signed.to_vec(), signature.to_vec()).verify(Network::NAME).is_ok()
    };
    let flipped = |bytes: &[u8], i: usize| [&bytes[..i], &[bytes[i] ^ 1], &bytes[i + 1..]].concat();
    assert!(holds(voter, signed, signature));
    assert!(!holds(SecretKey::from_seed([1; 32]).public(), signed, signature));
    for i in 0..signed.len() {
        assert!(!holds(voter, &flipped(signed, i), signature) && !holds(voter, &signed[..i], signature));
    }
    for i in 0..signature.len() {
        assert!(!holds(voter, signed, &flipped(signature, i)) && !holds(voter, signed, &signature[..i]));
    }
}

#[test]
fn the_proof_of_the_largest_vote_survives_cbor() {
    let (proof, mut stored) =
        (Proof::new(SecretKey::from_seed([1; 32]).public(), vec![7; 33_000], vec![8; 64]), vec![]);
    ciborium::into_writer(&proof, &mut stored).unwrap();
    assert_eq!(ciborium::from_reader::<Proof, _>(&stored[..]).unwrap().parts(), proof.parts());
}

#[tokio::test]
async fn a_break_in_the_votes_is_told_and_repeats_none() {
    let network = Network::new();
    let (mut voter, mut reader) = (network.node("a"), network.node("b"));
    network.write(&[voter.key], "confirmations = 1");
    start(&mut [&mut voter, &mut reader]).await;
    let mut votes = reader.client.votes(VoteOptions::default()).await.unwrap();
    let mut seen = BTreeSet::new();
    let cast = async || drop(voter.client.cast(["aye"], CastOptions::default()).await); // refused while it has no peer
    let mut read = async |votes: &mut Votes| loop {
        tokio::select! {
            event = votes.next() => match event.unwrap() {
                VoteEvent::Vote(vote) => break assert!(seen.insert(vote.id()), "a vote came twice"),
                VoteEvent::Missed(missed) => assert_ne!(missed.cause, Cause::Disconnected),
            },
            () = tokio::time::sleep(Duration::from_millis(100)) => cast().await,
        }
    };
    soon("a vote", read(&mut votes)).await;

    let killed = SystemTime::now();
    reader.kill();
    reader.start(&[voter.address.clone()]).await;
    let missed = soon("the break", async {
        loop {
            match votes.next().await.unwrap() {
                VoteEvent::Missed(missed) if missed.cause == Cause::Disconnected => break missed,
                _ => {}
            }
        }
    })
    .await;
    assert!(missed.count == Count::Unknown && missed.from < killed && killed < missed.to);
    for _ in 0..20 {
        soon("a vote", read(&mut votes)).await;
    }

    let options = VoteOptions { max_age: Some(Duration::from_millis(1)), ..VoteOptions::default() };
    until("an old vote", async || {
        let mut strict = reader.client.votes(options.clone()).await.unwrap();
        cast().await;
        let event = tokio::time::timeout(Duration::from_secs(1), strict.next()).await;
        matches!(event, Ok(Ok(VoteEvent::Missed(Missed { cause: Cause::MaxAge, count: Count::Exact(1..), .. }))))
    })
    .await;
}

#[tokio::test]
async fn an_application_judges_signs_and_serves() {
    let (network, secret) = (Network::new(), SecretKey::from_seed([7; 32]));
    let (mut signer, mut judge, key) = (network.node("a"), network.node("b"), secret.public());
    let socket = network.path("app.sock");
    network.write(&[key], "confirmations = 1");
    signer.call_application(&socket, &[], Some(key));
    judge.call_application(&socket, &["judge-blocks", "judge-votes", "serve"], None);
    judge.flags(["--services=shout"]);
    let verdict = |bytes: &[u8]| ready(if bytes.starts_with(b"\xffbad") { Verdict::Reject } else { Verdict::Accept });
    let application = Application::new()
        .signer(secret)
        .judge_blocks(move |header| verdict(&header.label))
        .judge_votes(move |vote| verdict(&vote.data))
        .service("shout", |from, text| async move {
            Ok(format!("{} {from}", str::from_utf8(&text)?.to_uppercase()).into())
        });
    drop(std::os::unix::net::UnixListener::bind(&socket).unwrap()); // as a crash leaves it
    until("the old socket to close", async || std::os::unix::net::UnixStream::connect(&socket).is_err()).await;
    tokio::spawn(application.listen(&socket).unwrap());
    assert!(Application::new().listen(&socket).is_err(), "it took the socket of a running program");
    assert!(Application::new().listen(network.path("network.toml")).is_err(), "it took a file");
    start(&mut [&mut signer, &mut judge]).await;

    let mut producer = Producer::new(&signer.client, key);
    let bad = producer.submit(draft("junk").label(&b"\xffbad"[..])).await.unwrap();
    let good = producer.submit(draft("block").label("good")).await.unwrap();
    let (mut blocks, mut stored) = (judge.client.follow(Positions::default()).await.unwrap(), Positions::default());
    assert!(matches!(event(&mut blocks, &mut stored).await, Event::Rejected(id) if id == bad));
    assert_eq!(block(&mut blocks, &mut stored).await.id, good);

    let mut votes = judge.client.votes(VoteOptions::default()).await.unwrap();
    let vote =
        vote_until_read(&signer.client, key, vec![Bytes::from(&b"\xffbad"[..]), "good".into()], &mut votes).await;
    assert_eq!(vote.proof().verify(Network::NAME).unwrap().data(), "good");

    until("a provider", async || signer.client.providers("shout").await.unwrap().contains(&judge.key)).await;
    assert_eq!(signer.client.ask(judge.key, "shout", "hi", HANG).await.unwrap(), format!("HI {}", signer.key));
    assert_eq!(signer.client.ask(judge.key, "shout", vec![0xff], HANG).await.unwrap_err().code(), Some(Code::Aborted));

    let other_use = serde_json::json!({ "key": key, "messages": ["cGF5IG1l"] });
    let http = reqwest::Client::builder().unix_socket(socket).build().unwrap();
    assert_eq!(http.post("http://app/v1/sign").json(&other_use).send().await.unwrap().status(), 403);
}

#[tokio::test]
async fn a_signers_refusal_is_no_fault() {
    let (socket, key) = (tempfile::tempdir().unwrap(), SecretKey::from_seed([7; 32]).public());
    let socket = socket.path().join("app.sock");
    let application = Application::new().remote_signer(key, |message| {
        ready(Err(if message.ends_with(b"no!") {
            larkcast::WontSign("signed before".into()).into()
        } else {
            "down".into()
        }))
    });
    tokio::spawn(application.listen(&socket).unwrap());
    let http = reqwest::Client::builder().unix_socket(socket).build().unwrap();
    for (message, status) in [("bGFya2Nhc3Qgbm8h", 403), ("bGFya2Nhc3Qg", 500)] {
        let request = serde_json::json!({ "key": key, "messages": [message] });
        assert_eq!(http.post("http://app/v1/sign").json(&request).send().await.unwrap().status(), status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_votes_are_signed_judged_and_proved() {
    let (network, secret) = (Network::new(), SecretKey::from_seed([6; 32]));
    let (mut signer, mut judge, key) = (network.node("a"), network.node("b"), secret.public());
    let (socket, data) = (network.path("app.sock"), Bytes::from(Hash::of("vote").0.repeat(1024)));
    network.write(&[key], "confirmations = 1\nmax_vote_bytes = 32768");
    signer.call_application(&socket, &[], Some(key));
    judge.call_application(&socket, &["judge-votes"], None);
    let application = Application::new()
        .signer(secret)
        .judge_votes(|vote| ready(if vote.data.len() == 32 << 10 { Verdict::Accept } else { Verdict::Reject }));
    tokio::spawn(application.listen(&socket).unwrap());
    start(&mut [&mut signer, &mut judge]).await;
    let mut votes = judge.client.votes(VoteOptions::default()).await.unwrap();
    let vote = vote_until_read(&signer.client, key, vec![data.clone()], &mut votes).await;
    assert!(vote.data() == &data && vote.proof().verify(Network::NAME) == Ok(vote));

    // The largest request that a judge can get.
    let one = serde_json::json!({ "voter": key, "id": Hash::of(""), "data": "AAAA".repeat(10_922) + "AAA=" });
    let http = reqwest::Client::builder().unix_socket(socket).build().unwrap();
    let request = http.post("http://app/v1/judge/votes").json(&serde_json::json!({ "votes": vec![one; 64] }));
    let answer: serde_json::Value = request.send().await.unwrap().json().await.unwrap();
    assert_eq!(answer, serde_json::json!({ "verdicts": vec!["accept"; 64] }));
}

#[tokio::test]
async fn a_producer_overrules_the_guard_only_if_it_is_told_to() {
    let (network, secret) = (Network::new(), SecretKey::from_seed([8; 32]));
    let (mut node, key, socket) = (network.node("a"), secret.public(), network.path("app.sock"));
    network.write(&[key], "confirmations = 0");
    node.call_application(&socket, &[], Some(key));
    tokio::spawn(Application::new().signer(secret).listen(&socket).unwrap());
    start(&mut [&mut node]).await;
    let mut producer = Producer::new(&node.client, key);
    assert_eq!(producer.submit(draft("one")).await.unwrap().seq, 1);
    node.client.publish(2, &draft("by another program").producer(key)).await.unwrap();
    assert_eq!(producer.submit(draft("three")).await.unwrap().seq, 3);

    node.kill();
    fs::remove_dir_all(node.data.join("store")).unwrap();
    start(&mut [&mut node]).await;
    assert_eq!(producer.submit(draft("anew")).await.unwrap_err().code(), Some(Code::Signed));
    let mut producer = producer.replacing();
    for seq in 1..=4 {
        assert_eq!(producer.submit(draft(format!("anew {seq}"))).await.unwrap().seq, seq);
    }
}

#[tokio::test]
async fn a_producer_makes_a_block_of_bytes_that_the_key_has_had() {
    let (_network, node) = alone("", &[]).await;
    let mut producer = Producer::new(&node.client, node.key);
    assert_eq!(producer.submit(draft("empty")).await.unwrap().seq, 1);
    node.client.publish(2, &draft("empty")).await.unwrap();
    assert_eq!(producer.submit(draft("empty")).await.unwrap().seq, 3);
}

#[tokio::test]
async fn a_producer_waits_for_a_node_that_is_down() {
    let (_network, mut node) = alone("", &[]).await;
    node.client.publish(1, &draft("empty")).await.unwrap();
    node.kill();
    let mut producer = Producer::new(&node.client, node.key);
    let (submitted, ()) = tokio::join!(biased; producer.submit(draft("empty")), node.start(&[]));
    assert_eq!(submitted.unwrap().seq, 2);
}

#[tokio::test]
async fn a_producer_makes_no_second_block_if_its_first_try_is_in_doubt() {
    let folder = Network::new();
    let node = axum::Router::new().fallback(async |uri: axum::http::Uri| {
        let (status, code) = match uri.query().unwrap() {
            query if query.contains("retry=false") => (503, "stopping"),
            query if query.contains("retry=true") => (409, "ambiguous"),
            _ => (400, "invalid"),
        };
        let refusal = serde_json::json!({ "code": code, "error": code, "earlier": 2, "next": 3 });
        (axum::http::StatusCode::from_u16(status).unwrap(), axum::Json(refusal))
    });
    tokio::spawn(axum::serve(tokio::net::UnixListener::bind(folder.path("api.sock")).unwrap(), node).into_future());
    let mut producer = Producer::new(&Client::unix(folder.path("")).unwrap(), SecretKey::from_seed([1; 32]).public());
    assert_eq!(producer.submit(draft("once")).await.unwrap_err().code(), Some(Code::Ambiguous));
}

#[tokio::test]
async fn a_publish_outlasts_a_clean_restart() {
    let network = Network::new();
    let mut node = network.node("a");
    network.write(&[node.key], "confirmations = 1");
    node.start(&[]).await;
    node.force_ready();
    let client = node.client.clone();
    let publishing = tokio::spawn(async move { client.publish(1, &draft("one")).await });
    until("the block", async || node.client.status().await.unwrap().heads.iter().any(|head| head.seq == 1)).await;
    node.stop();
    network.write(&[node.key], "confirmations = 0");
    node.start(&[]).await;
    assert_eq!(soon("the publish", publishing).await.unwrap().unwrap().id.seq, 1);
}

/// A node may still owe reports of losses from long before the last vote that it sent.
#[tokio::test]
async fn a_break_in_the_votes_covers_the_whole_connection() {
    let folder = Network::new();
    let time = jiff::Timestamp::try_from(SystemTime::now() + Duration::from_secs(100)).unwrap();
    let hash = Hash::of("aye");
    let vote = serde_json::json!({ "voter": hash, "id": hash, "time": time.to_string(), "data": "", "signed": "", "signature": "" });
    let events = ([("content-type", "text/event-stream")], format!("event: vote\ndata: {vote}\n\n"));
    let node = axum::Router::new().fallback(async move || events);
    let listener = tokio::net::UnixListener::bind(folder.path("api.sock")).unwrap();
    tokio::spawn(axum::serve(listener, node).into_future());

    let mut votes = Client::unix(folder.path("")).unwrap().votes(VoteOptions::default()).await.unwrap();
    let oldest = SystemTime::now() - Duration::from_secs(25);
    assert!(matches!(soon("the vote", votes.next()).await.unwrap(), VoteEvent::Vote(_)));
    let VoteEvent::Missed(missed) = soon("the break", votes.next()).await.unwrap() else { panic!("a repeat") };
    assert!(missed.cause == Cause::Disconnected && missed.from <= oldest, "{missed:?}");
}

#[tokio::test]
async fn members_change_and_a_key_retires() {
    let (_network, node) = alone("", &[]).await;
    let (client, other) = (&node.client, SecretKey::from_seed([9; 32]).public());
    let last = client.publish(1, &draft("last")).await.unwrap().id;
    let retired = Some(client.ends_at(last).await.unwrap());
    let members = Members { producers: [other].into(), voters: [other].into(), retired, ..Members::default() };
    client.set_members(&members).await.unwrap();
    let Members { producers, retired, .. } = client.members().await.unwrap();
    assert_eq!((producers, retired), (members.producers, members.retired));
    assert_eq!(client.publish(2, &draft("more")).await.unwrap_err().code(), Some(Code::NotListed));
    assert_eq!(client.cast(["aye"], CastOptions::default()).await.unwrap_err().code(), Some(Code::NotListed));
    client.ban(other, Duration::from_secs(60)).await.unwrap();
}

#[tokio::test]
async fn a_block_that_nobody_confirms_is_no_success() {
    let network = Network::new();
    let mut node = network.node("a");
    network.write(&[node.key], "");
    node.start(&[]).await;
    let hasty = Draft::new("alone").patience(Duration::from_millis(300));
    assert_eq!(node.client.publish(1, &hasty).await.unwrap_err().code(), Some(Code::NotReady));
    node.force_ready();
    let id = node.client.submit(1, &draft("alone")).await.unwrap();
    let Err(Error::Refused(refusal)) = node.client.publish(1, &hasty).await else { panic!("it was confirmed") };
    assert_eq!((refusal.code, refusal.block), (Code::Pending, Some(id)));
}

#[tokio::test]
async fn tcp_needs_the_token() {
    let (_network, node) = alone("", &["--api=127.0.0.1:0"]).await;
    let log = || node.process.as_ref().unwrap().log();
    until("the API's address", async || log().contains(" address=")).await;
    let log = log();
    let address = log.split_once(" address=").unwrap().1.split_whitespace().next().unwrap();
    let client = Client::tcp(address, &fs::read_to_string(node.data.join("api.token")).unwrap()).unwrap();
    client.publish(1, &draft("over TCP")).await.unwrap();
    let mut blocks = client.follow(Positions::default()).await.unwrap();
    assert_eq!(block(&mut blocks, &mut Positions::default()).await.body, "over TCP");

    let stranger = Client::tcp(address, "not the token of this node").unwrap();
    assert_eq!(stranger.wait_up().await.unwrap_err().code(), Some(Code::Unauthorized));
    assert_eq!(stranger.follow_retained().await.unwrap_err().code(), Some(Code::Unauthorized));
}

#[tokio::test]
async fn a_topic_is_read_through_a_restart_until_it_is_left() {
    let network = Network::new();
    let (mut poster, mut reader) = (network.node("a"), network.node("b"));
    network.write(&[poster.key], "confirmations = 1");
    start(&mut [&mut poster, &mut reader]).await;
    assert_eq!(reader.client.messages("txs").await.unwrap_err().code(), Some(Code::NotFound));
    assert_eq!(poster.client.post("txs", "early").await.unwrap_err().code(), Some(Code::NoSubscriber));

    assert_eq!(poster.client.subscribe("txs\n").await.unwrap_err().code(), Some(Code::Invalid));
    poster.client.subscribe("txs").await.unwrap();
    reader.client.subscribe("txs").await.unwrap();
    let mut messages = reader.client.messages("txs").await.unwrap();
    let comes = async |text: &'static str, messages: &mut Messages| {
        until(text, async || {
            let _ = poster.client.post("txs", text).await; // delivery is best effort
            let event = tokio::time::timeout(Duration::from_secs(1), messages.next()).await;
            matches!(event, Ok(Ok(TopicEvent::Message(m))) if m.data == text && m.from == poster.key)
        })
        .await;
    };
    comes("one", &mut messages).await;
    reader.kill();
    reader.start(std::slice::from_ref(&poster.address)).await;
    assert!(matches!(soon("the break", messages.next()).await, Ok(TopicEvent::Missed(Count::Unknown))));
    comes("two", &mut messages).await;

    reader.client.leave("txs").await.unwrap();
    until("the end", async || messages.next().await.is_err_and(|cause| cause.code() == Some(Code::NotFound))).await;
}

#[tokio::test]
async fn bad_input_gets_a_clear_error() {
    let (network, node) = alone("", &[]).await;
    let client = &node.client;
    let code = async |seq, draft: Draft| client.publish(seq, &draft).await.unwrap_err().code().unwrap();
    assert_eq!(code(1, draft("")).await, Code::Invalid);
    assert_eq!(code(0, draft("x")).await, Code::Invalid);
    assert_eq!(code(1, draft("x").label(vec![b'x'; 65])).await, Code::Invalid);
    assert_eq!(code(2, draft("x")).await, Code::WrongSeq);
    assert_eq!(client.publish(1, &Draft::new("x").patience(Duration::MAX)).await.unwrap().id.seq, 1);
    assert_eq!(client.cast([vec![0; 40_000]], CastOptions::default()).await.unwrap_err().code(), Some(Code::TooLarge));
    assert_eq!(client.set_members(&Members::default()).await.unwrap_err().code(), Some(Code::Invalid));
    assert_eq!(client.post("../blocks?seq=2", "x").await.unwrap_err().code(), Some(Code::Invalid));

    let damaged = serde_json::json!([{ "producer": node.key, "seq": 1, "hash": Hash::of("x"), "lineage": "lAj3" }]);
    assert_eq!(client.follow(serde_json::from_value(damaged).unwrap()).await.unwrap_err().code(), Some(Code::Invalid));

    let nowhere = Client::unix(network.path("nowhere")).unwrap().wait_ready().await.unwrap_err();
    assert!(nowhere.is_transient() && nowhere.to_string().contains("nowhere/api.sock: No such file"), "{nowhere}");
    for client in
        [Client::unix("long/".repeat(30)), Client::tcp("http://node:1", "token"), Client::tcp("node:1", "a\nb")]
    {
        assert!(matches!(client, Err(Error::Invalid(_))), "{client:?}");
    }
    assert!("abc".parse::<Key>().is_err());
}
