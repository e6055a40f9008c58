//! Delivery, ordering, limits and closing of established links.

use std::time::Duration;

use bytes::Bytes;
use epochwall_transport::{Outbox, Role, Service, TransportError};
use rand::prelude::*;

use crate::fixture::{ANY_STORE, Fixture, SERVICE, create_link_pair, run_with_timeout};

fn create_payload(seed: u64, length: usize) -> Bytes {
    let mut payload = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut payload);
    payload.into()
}

#[tokio::test]
async fn messages_travel_both_ways_between_identified_peers() {
    let (mut client, mut server) = create_link_pair(SERVICE).await;
    assert_eq!((client.peer.role, client.peer.id.as_str()), (Role::Store, "store-0"));
    assert_eq!((server.peer.role, server.peer.id.as_str(), server.service), (Role::Agent, "host-0", SERVICE.name));
    client.sender.send(&(7u32, "seven"));
    client.sender.send(&());
    assert_eq!(client.sender.get_queued_bytes(), 0, "small messages are written before send returns");
    assert_eq!(server.receiver.receive::<(u32, String)>().await.unwrap(), (7, "seven".to_owned()));
    assert!(server.receiver.receive_encoded().await.unwrap().is_empty());
    server.sender.send_bulk(&8u32);
    assert_eq!(client.receiver.receive::<u32>().await.unwrap(), 8);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn threads_outside_the_runtime_keep_their_order_in_both_lanes() {
    const MESSAGE_COUNT: u64 = 400;
    let get_payload = |index: u64| create_payload(index, (index * index * 7919 % 70_000) as usize >> (index % 3 * 6));
    let (client, mut server) = create_link_pair(SERVICE).await;
    for thread_index in 0..4usize {
        let sender = client.sender.clone();
        std::thread::spawn(move || {
            for index in 0..MESSAGE_COUNT {
                let message = (thread_index, get_payload(index));
                if thread_index < 2 { sender.send(&message) } else { sender.send_bulk(&message) }
            }
        });
    }
    let mut next_indexes = [0; 4];
    while next_indexes != [MESSAGE_COUNT; 4] {
        let (thread_index, payload): (usize, Bytes) = run_with_timeout(server.receiver.receive()).await.unwrap();
        assert!(payload == get_payload(next_indexes[thread_index]), "thread {thread_index} at {next_indexes:?}");
        next_indexes[thread_index] += 1;
    }
    run_with_timeout(client.sender.wait_until_drained()).await.unwrap();
    assert_eq!(client.sender.get_queued_bytes(), 0);
}

#[tokio::test]
async fn a_priority_message_overtakes_a_bulk_message_that_fills_the_socket() {
    let (client, mut server) = create_link_pair(SERVICE).await;
    let bulk = create_payload(1, 30 << 20);
    client.sender.send_bulk_encoded(bulk.clone());
    client.sender.send_bulk(&"second bulk");
    tokio::time::sleep(Duration::from_millis(100)).await;
    let kernel_bytes = bulk.len() - client.sender.get_queued_bytes();
    assert!(kernel_bytes < 1 << 20, "{kernel_bytes} bytes cannot be overtaken");
    client.sender.send(&"priority");
    assert_eq!(server.receiver.receive::<String>().await.unwrap(), "priority");
    assert!(server.receiver.receive_encoded().await.unwrap() == bulk);
    assert_eq!(server.receiver.receive::<String>().await.unwrap(), "second bulk");
}

#[tokio::test]
async fn a_cancelled_receive_loses_nothing() {
    let (client, mut server) = create_link_pair(SERVICE).await;
    let payload = create_payload(2, 4 << 20);
    client.sender.send_encoded(payload.clone());
    let mut cancellation_count = 0;
    let received = loop {
        tokio::select! {
            biased;
            received = server.receiver.receive_encoded() => break received.unwrap(),
            () = tokio::task::yield_now() => cancellation_count += 1,
        }
    };
    assert!(received == payload && cancellation_count > 10, "{cancellation_count} cancellations");
}

#[tokio::test]
async fn state_of_a_large_host_passes_every_link_that_carries_it() {
    use epochwall_transport::services::{AGENT, HOST_QUERY, STORE};
    let limit = [AGENT, HOST_QUERY, STORE].map(|service| service.max_server_message_bytes).into_iter().min().unwrap();
    let (fixture, service) = (Fixture::new(), Service { max_server_message_bytes: limit, ..SERVICE });
    let (_store, mut listener) = fixture.start_store(&[service]).await;
    let (agent, address) = (fixture.create_endpoint(Role::Agent, "host-0"), listener.get_local_address().to_string());
    let mut client = agent.connect(&address, service, ANY_STORE).await.unwrap();
    let server = listener.accept().await;
    // It also exceeds the queue's limit for smaller messages.
    let size_bytes = 260 << 20;
    server.sender.send_encoded(bytes::Bytes::from(vec![7; size_bytes]));
    assert_eq!(client.receiver.receive_encoded().await.unwrap().len(), size_bytes);
}

#[tokio::test]
async fn a_slow_reader_overflows_the_queue_and_loses_its_link() {
    let payload = create_payload(3, 10_000);
    let (_client, mut server) = create_link_pair(Service { max_server_message_bytes: payload.len(), ..SERVICE }).await;
    for _ in 0..10_000 {
        server.sender.send_encoded(payload.clone());
        assert!(server.sender.get_queued_bytes() <= (64 << 20) + 2 * payload.len() + 100);
        tokio::task::yield_now().await;
    }
    assert_eq!(server.sender.get_queued_bytes(), 0);
    assert!(matches!(server.sender.wait_until_drained().await, Err(TransportError::QueueFull { .. })));
    assert!(matches!(server.receiver.receive::<()>().await, Err(TransportError::QueueFull { .. })));
}

#[tokio::test]
async fn the_receiver_refuses_a_message_over_its_limit() {
    for limit in [100, 200_000] {
        let (mut client, mut server) = create_link_pair(Service { max_client_message_bytes: limit, ..SERVICE }).await;
        client.sender.send_encoded(create_payload(4, limit));
        assert_eq!(server.receiver.receive_encoded().await.unwrap().len(), limit);
        client.sender.send_bulk_encoded(create_payload(4, limit + 1));
        let error = server.receiver.receive_encoded().await.unwrap_err();
        assert!(matches!(error, TransportError::MessageTooLarge { size, .. } if size == limit + 1), "{error}");
        assert!(run_with_timeout(client.receiver.receive::<()>()).await.is_err());
    }
}

#[tokio::test]
async fn the_sender_refuses_a_message_over_its_limit() {
    let (mut client, mut server) = create_link_pair(Service { max_server_message_bytes: 10, ..SERVICE }).await;
    server.sender.send_encoded(create_payload(5, 11));
    let outcome = server.receiver.receive::<()>().await;
    assert!(matches!(outcome, Err(TransportError::MessageTooLarge { size: 11, limit: 10 })));
    assert!(matches!(client.receiver.receive::<()>().await, Err(TransportError::PeerClosed)));
}

#[tokio::test]
async fn a_malformed_message_closes_the_link_and_nothing_follows_it() {
    for malformed in [&[][..], &[2], &[1, 1]] {
        let (mut client, mut server) = create_link_pair(SERVICE).await;
        client.sender.send_encoded(Bytes::from_static(malformed));
        client.sender.send(&true);
        for _ in 0..2 {
            assert!(matches!(server.receiver.receive::<bool>().await, Err(TransportError::Malformed(_))));
        }
        assert!(run_with_timeout(client.receiver.receive::<()>()).await.is_err());
    }
}

#[tokio::test]
async fn a_truncated_message_is_not_delivered() {
    let (client, mut server) = create_link_pair(SERVICE).await;
    client.sender.send(&1u8);
    client.sender.send_encoded(create_payload(6, 1 << 20));
    client.sender.close();
    assert_eq!(server.receiver.receive::<u8>().await.unwrap(), 1);
    assert!(matches!(server.receiver.receive_encoded().await, Err(TransportError::PeerClosed)));
}

#[tokio::test]
async fn the_last_message_is_delivered_after_a_write_has_failed() {
    let (mut client, server) = create_link_pair(SERVICE).await;
    server.sender.send(&"last");
    drop(server);
    run_with_timeout(async {
        while !client.sender.is_closed() {
            client.sender.send(&0u8);
            tokio::task::yield_now().await;
        }
    })
    .await;
    assert_eq!(client.receiver.receive::<String>().await.unwrap(), "last");
    assert!(matches!(client.receiver.receive::<String>().await, Err(TransportError::Io(_))));
}

#[tokio::test]
async fn closing_wakes_the_tasks_that_wait_on_the_link() {
    let (mut client, _server) = create_link_pair(SERVICE).await;
    client.sender.send_bulk_encoded(create_payload(7, 20 << 20));
    let close_later = async {
        tokio::time::sleep(Duration::from_millis(20)).await;
        client.sender.close();
    };
    let waiters =
        async { tokio::join!(client.receiver.receive::<()>(), client.sender.wait_until_drained(), close_later) };
    let outcomes = run_with_timeout(waiters).await;
    assert!(matches!(outcomes, (Err(TransportError::Closed), Err(TransportError::Closed), ())), "{outcomes:?}");
}

#[tokio::test]
async fn outbox_keeps_the_order_of_each_link() {
    let mut pairs = [create_link_pair(SERVICE).await, create_link_pair(SERVICE).await];
    let outbox = parking_lot::Mutex::new(Outbox::default());
    (0..200usize).for_each(|number| outbox.lock().push_message(pairs[number % 2].0.sender.clone(), number));
    Outbox::write_messages(&mut outbox.lock(), |outbox| outbox);
    for number in 0..200 {
        assert_eq!(pairs[number % 2].1.receiver.receive::<usize>().await.unwrap(), number);
    }
}
