use sqlx::any::AnyPoolOptions;

use super::*;

#[tokio::test]
async fn a_pool_whose_connections_never_come_back_is_replaced() {
    sqlx::any::install_default_drivers();
    let options = AnyPoolOptions::new().max_connections(1).acquire_timeout(Duration::from_secs(3));
    let pool = Pool::new(options.connect_lazy("sqlite::memory:").unwrap());
    let take = async || pool.lend(async |it| it.acquire().await).await;
    let _stuck = take().await.unwrap();
    assert!(take().await.is_err());
    pool.lock().1 = Instant::now().checked_sub(STUCK);
    assert!(take().await.is_err() && take().await.is_ok());
}
