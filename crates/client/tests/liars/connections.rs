//! Many calls at once share what they can.

use axum::extract::Request;
use axum::middleware::map_request;
use futures_util::future::join_all;

use super::*;

#[tokio::test]
async fn calls_that_sign_at_once_share_their_questions_for_the_height() {
    static QUESTIONS: AtomicUsize = AtomicUsize::new(0);
    let count = async |request: Request| {
        QUESTIONS.fetch_add(usize::from(request.uri().path() == "/v1/status"), Relaxed);
        request
    };
    let node = fake::serve(Conduct::default().router().layer(map_request(count))).await;
    let client = Client::new(CHAIN.chain.clone(), vec![node]);
    let expiries = join_all((0..200).map(|_| client.expiry())).await;
    assert!(expiries.into_iter().all(|it| it.unwrap() > HEIGHT));
    let questions = QUESTIONS.swap(0, Relaxed);
    assert!(questions < 50, "200 calls asked {questions} times");
    client.expiry().await.unwrap();
    assert!(QUESTIONS.load(Relaxed) > 0, "a later call took an old answer");
}
