use super::*;

async fn call(door: &mut Door, address: &str) -> Caller {
    let _far = TcpStream::connect(door.listener.local_addr().unwrap()).await.unwrap();
    let caller = Caller::new(address.parse().unwrap(), door.listener.accept().await.unwrap().0);
    door.admit(caller.clone());
    caller
}

#[tokio::test]
async fn an_address_with_too_many_connections_loses_its_idlest_and_then_gets_no_more() {
    let mut door = Door::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
    let is_there = |caller: &Caller| caller.line().stream.is_some();
    let (other, silent) = (call(&mut door, "192.0.2.1").await, call(&mut door, "2001:db8::").await);
    let mut racers = Vec::new();
    for number in 1..=MOST_FOR_ONE_ADDRESS {
        racers.push(call(&mut door, &format!("2001:db8::{number}")).await);
        racers[number - 1].enter_room();
    }
    let late = call(&mut door, "2001:db8::ffff").await;
    assert!(is_there(&other) && racers.iter().all(is_there));
    assert!(!is_there(&silent) && !is_there(&late));
    door.hang_up_on_the_greediest();
    assert!(is_there(&other) && is_there(&racers[0]));
}

/// They share its address, as behind one carrier's router. Behind a proxy it takes 10,000.
#[tokio::test]
#[should_panic = "known issue D321"]
async fn a_seat_that_reloads_gets_back_in_though_strangers_have_filled_the_introducer() {
    let mut door = Door::new(TcpListener::bind("127.0.0.1:0").await.unwrap());
    let seat = call(&mut door, "192.0.2.1").await;
    seat.enter_room();
    seat.hang_up();
    for _ in 0..MOST_FOR_ONE_ADDRESS {
        call(&mut door, "192.0.2.1").await.enter_room();
    }
    assert!(call(&mut door, "192.0.2.1").await.line().stream.is_some(), "known issue D321");
}
