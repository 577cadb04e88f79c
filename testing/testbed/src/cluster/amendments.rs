//! Amending the rules of a running cluster.

use coppice_client::Signer;
use coppice_market::Change;

use super::Cluster;
use crate::eventually;

impl Cluster {
    /// Has every founder consent to `changes`.
    pub async fn agree_to(&self, changes: Vec<Change>) {
        let client = self.client();
        let amendment = client.rulebook().await.expect("the cluster serves").propose(changes);
        for node in 0..self.genesis().coordinators.len() {
            let signer = Signer::new(client.clone(), self.key(node).clone());
            signer.amend(amendment.clone()).await.expect("the amendment makes sense");
        }
    }

    /// Does the same, and waits until they are in force.
    pub async fn amend(&self, changes: Vec<Change>) {
        self.agree_to(changes).await;
        let client = self.client();
        let in_force = async || client.rulebook().await.ok()?.amendments.last()?.first_entry();
        eventually("the end of the notice period", in_force).await;
    }
}
